//! `rivenhall committee check`: the fault tolerance report and invalid files.

use rivenhall_api::CommitteeFile;

use crate::cluster::Workspace;
use crate::process::FAILED;

const CHECK_COMMAND: &str = "committee check committee.toml";

#[tokio::test]
async fn report_names_the_fewest_firms_and_regions_that_exceed_f() {
    let workspace = Workspace::new();
    workspace
        .run("dev --nodes 7 --nodes-per-firm 2 --dir . --generate-only")
        .await
        .expect_success();
    let path = workspace.get_path("committee.toml");
    let mut file = CommitteeFile::load(&path).unwrap();
    let regions = ["dublin", "tokyo", "ohio", "Tokyo", "dublin", "tokyo", "ohio"];
    for (node, region) in file.nodes.iter_mut().zip(regions) {
        node.region = region.to_owned();
    }
    file.save(&path).unwrap();
    workspace.run(CHECK_COMMAND).await.expect_output(&[
        "(f): 2",
        "(q): 5",
        "Regions: 3 (tokyo: 3, dublin: 2, ohio: 2)",
        "Firms to exceed f: 2 (4 nodes in firm-0, firm-1)",
        "Regions to exceed f: 1 (3 nodes in tokyo; a single point of failure)",
    ]);
}

#[tokio::test]
async fn file_saved_on_windows_gives_the_same_report() {
    let workspace = Workspace::generate().await;
    let expected = workspace.run(CHECK_COMMAND).await.expect_success();
    let text = workspace.read_file("committee.toml").replace('\n', "\r\n");
    workspace.write_file("committee.toml", format!("\u{feff}\r\n{text}\r\n"));
    assert_eq!(workspace.run(CHECK_COMMAND).await.expect_success(), expected);
}

#[tokio::test]
async fn duplicate_key_is_rejected_by_the_check_and_by_a_node() {
    let workspace = Workspace::generate().await;
    let path = workspace.get_path("committee.toml");
    let mut file = CommitteeFile::load(&path).unwrap();
    file.nodes[3].public_key = file.nodes[1].public_key;
    file.save(&path).unwrap();
    for command in [CHECK_COMMAND, "node run --config node-0/node.toml"] {
        workspace.run(command).await.expect_failure(FAILED, &["duplicate public_key", "1 and 3"]);
    }
}
