//! `cursor encode` and `cursor decode`.

use crate::cluster::Workspace;
use crate::process::FAILED;

#[tokio::test]
async fn encode_and_decode_convert_between_ids_and_cursors() {
    let workspace = Workspace::generate().await;
    let run = async |verb: &str, arguments: &str| {
        workspace.run(&format!("cursor {verb} --committee committee.toml {arguments}")).await
    };
    for (ids, expected) in [("", ""), ("3:7 0:2 3:5", "0:2\n3:7\n")] {
        let token = workspace.create_cursor_token(&Vec::from_iter(ids.split_whitespace()));
        assert_eq!(run("encode", ids).await.expect_success().trim(), token);
        assert_eq!(run("decode", &token).await.expect_success(), expected);
    }
    run("encode", "4:1").await.expect_failure(FAILED, &["senders are 0 to 3"]);
    run("decode", "AAAA").await.expect_failure(FAILED, &["malformed"]);
}
