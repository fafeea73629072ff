//! Runs the shell commands of a page of the manual.

use std::path::Path;

use tokio::process::Command;

use crate::cluster::Workspace;
use crate::process::{BINARY_PATH, run_with_timeout};

pub(crate) fn list_shell_blocks(markdown: &str) -> impl Iterator<Item = &str> {
    markdown.split("```sh\n").skip(1).map(|block| block.split("```").next().unwrap())
}

/// Runs `script` in the workspace with the binary in `PATH`, and returns its standard output.
pub(crate) async fn run_script(workspace: &Workspace, script: &str) -> String {
    let binary_directory = Path::new(BINARY_PATH).parent().unwrap().display();
    let prelude = format!("PATH='{binary_directory}':$PATH; trap 'jobs -pr | xargs -r kill' EXIT");
    let mut shell = Command::new("bash");
    shell.args(["-exo", "pipefail", "-c", &format!("{prelude}\n{script}")]);
    let output =
        run_with_timeout(shell.current_dir(workspace.get_path("")).output()).await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
