//! The syncs outside the data directory. Each test fails without its sync (`tests/mutations`).

use std::fs::File;
use std::process::Stdio;

use object_store::ObjectStoreExt;
use rivenhall_node::ArchiveConfig;
use rivenhall_node::provision::FirmDirectory;
use tokio::process::Command;

use crate::consumer::{SUBSCRIBE, start_with_consumer};
use crate::process::{BINARY_PATH, get_column, run_with_timeout};
use crate::sync_failure::{run_with_failing_calls, run_with_failing_syncs};

#[tokio::test]
async fn line_that_cannot_be_synced_to_the_output_file_is_not_committed() {
    let cluster = start_with_consumer().await;
    cluster.publish("firm-1", "", "unsynced").await.expect_success();
    let arguments = format!("{SUBSCRIBE} --count 1");
    let mut command = Command::new(BINARY_PATH);
    command.args(arguments.split(' ')).current_dir(cluster.get_path("")).kill_on_drop(true);
    command.stdout(File::create(cluster.get_path("output")).unwrap()).stderr(Stdio::piped());
    let runtime = tokio::runtime::Handle::current();
    let subscriber = run_with_failing_syncs(|| {
        let _guard = runtime.enter();
        command.spawn().unwrap()
    });
    let output = run_with_timeout(subscriber.wait_with_output()).await.unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(stderr.contains("cannot sync standard output"), "{stderr}");
    let lines = cluster.run(&arguments).await.expect_json_lines();
    assert_eq!(get_column(&lines, "payload"), ["unsynced"]);
}

#[test]
fn upload_to_an_archive_directory_fails_if_its_sync_does() {
    let directory = tempfile::tempdir().unwrap();
    let url = format!("file://{}", directory.path().display());
    let config = ArchiveConfig { url, ..ArchiveConfig::default() };
    let store = config.build_store().unwrap();
    // Outside a runtime, `object_store` writes on the calling thread.
    let upload_object = || futures::executor::block_on(store.put(&"key".into(), "content".into()));
    upload_object().unwrap();
    run_with_failing_syncs(upload_object).unwrap_err();
}

#[test]
fn key_generation_fails_if_the_sync_of_a_file_or_its_directory_does() {
    for number in [libc::SYS_fdatasync, libc::SYS_fsync] {
        let directory = tempfile::tempdir().unwrap();
        let create_firm =
            || FirmDirectory::create(directory.path(), "firm", "committee.toml".into());
        let error = run_with_failing_calls(&[number], create_firm).err().unwrap();
        assert!(error.to_string().contains("Input/output error"), "{error}");
    }
}
