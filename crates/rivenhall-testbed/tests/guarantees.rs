//! Keeps the references of `docs/guarantees.md` valid.

use std::fs;
use std::path::Path;

/// The name of the function after each test attribute in the Rust files under `path`.
fn list_tests(path: &Path) -> Vec<String> {
    if path.is_dir() {
        return path.read_dir().unwrap().flat_map(|it| list_tests(&it.unwrap().path())).collect();
    }
    if path.extension().is_none_or(|extension| extension != "rs") {
        return Vec::new();
    }
    let source = fs::read_to_string(path).unwrap().replace("#[tokio::test", "#[test");
    let parse_name = |item: &str| Some(item.split_once("fn ")?.1.split_once('(')?.0.to_owned());
    source.split("#[test").skip(1).filter_map(parse_name).collect()
}

#[test]
fn every_cited_test_and_scenario_exists() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let document = fs::read_to_string(root.join("docs/guarantees.md")).unwrap();
    let code_spans = document.split('`').skip(1).step_by(2);
    let mut references: Vec<_> =
        code_spans.filter(|span| span.contains('_') || span.ends_with(".toml")).collect();
    assert!(!references.is_empty());
    let tests = list_tests(&root.join("crates"));
    references.retain(|&name| !tests.iter().any(|test| test == name) && !root.join(name).is_file());
    assert!(references.is_empty(), "docs/guarantees.md cites {references:?}, which do not exist");
}
