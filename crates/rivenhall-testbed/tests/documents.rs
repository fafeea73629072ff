//! Keeps the documents' links, and the tests that `tests/README.md` cites, valid.

use std::fs;
use std::path::{Path, PathBuf};

fn get_repository_root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// The files with `extension` under `directory`, except hidden ones and build output.
fn list_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for path in directory.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        let name = path.file_name().unwrap().to_string_lossy();
        if name.starts_with('.') || name == "target" {
            continue;
        }
        if path.is_dir() {
            files.extend(list_files(&path, extension));
        } else if path.extension().is_some_and(|it| it == extension) {
            files.push(path);
        }
    }
    files
}

/// The name of the function after each test attribute in the Rust file at `path`.
fn list_tests(path: &Path) -> Vec<String> {
    let source = fs::read_to_string(path).unwrap().replace("#[tokio::test", "#[test");
    let parse_name = |item: &str| Some(item.split_once("fn ")?.1.split_once('(')?.0.to_owned());
    source.split("#[test").skip(1).filter_map(parse_name).collect()
}

#[test]
fn every_cited_test_and_scenario_exists() {
    let root = get_repository_root();
    let document = fs::read_to_string(root.join("tests/README.md")).unwrap();
    let code_spans = document.split('`').skip(1).step_by(2);
    let mut references: Vec<_> =
        code_spans.filter(|span| span.contains('_') || span.ends_with(".toml")).collect();
    assert!(!references.is_empty());
    let sources = list_files(&root.join("crates"), "rs");
    let tests = Vec::from_iter(sources.iter().flat_map(|path| list_tests(path)));
    references.retain(|&name| !tests.iter().any(|test| test == name) && !root.join(name).is_file());
    assert!(references.is_empty(), "tests/README.md cites {references:?}, which do not exist");
}

/// The text of the Markdown file at `path`, without its fenced code blocks.
fn read_prose(path: &Path) -> String {
    fs::read_to_string(path).unwrap().split("```").step_by(2).collect()
}

/// The anchor that GitHub gives each heading of the Markdown file at `path`.
fn list_anchors(path: &Path) -> Vec<String> {
    let format_anchor = |heading: &str| {
        let mut anchor = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        anchor.retain(|it| it.is_alphanumeric() || it == '-' || it == '_');
        anchor
    };
    read_prose(path).lines().filter(|line| line.starts_with('#')).map(format_anchor).collect()
}

fn is_valid_link(document: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { document.to_owned() } else { document.with_file_name(file) };
    target.exists() && (anchor.is_empty() || list_anchors(&target).iter().any(|it| it == anchor))
}

#[test]
fn every_relative_link_and_anchor_resolves() {
    let documents = list_files(&get_repository_root(), "md");
    assert!(!documents.is_empty());
    let mut broken_links = Vec::new();
    for document in documents {
        let prose = read_prose(&document);
        for (link, _) in prose.split("](").skip(1).filter_map(|rest| rest.split_once(')')) {
            if !link.contains("://") && !is_valid_link(&document, link) {
                broken_links.push(format!("{}: {link}", document.display()));
            }
        }
    }
    assert!(broken_links.is_empty(), "broken links: {broken_links:#?}");
}
