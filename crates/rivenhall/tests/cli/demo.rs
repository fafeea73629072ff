//! `rivenhall demo`: it passes its own audit, and leaves no file behind however it ends.

use rustix::process::Signal;

use crate::cluster::Workspace;
use crate::process::FAILED;

#[tokio::test]
async fn demo_passes_its_audit() {
    let workspace = Workspace::new();
    let result = workspace.run("demo").await;
    result.expect_output(&["SIGKILL", "100% of", "all 7 ledgers are equal", "verifies offline"]);
    result.expect_output(&["firm-0 and firm-3 decrypted and settled", "cannot read it"]);
    assert!(!result.stdout.contains("producer failovers: 0"), "{}", result.stdout);
    assert!(!result.stdout.contains('\x1b'), "expected no terminal escape sequence in a pipe");
    assert!(workspace.is_empty());
}

#[tokio::test]
async fn interrupted_demo_fails_and_removes_its_directory() {
    let workspace = Workspace::new();
    let mut demo = workspace.spawn("demo");
    while !demo.read_line().await.contains("Publishing") {}
    assert!(!workspace.is_empty());
    demo.send_signal(Signal::INT);
    demo.wait_for_exit().await.expect_failure(FAILED, &["interrupted"]);
    assert!(workspace.is_empty());
}
