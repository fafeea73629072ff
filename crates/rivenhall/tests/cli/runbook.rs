//! Runs each section of `docs/runbook.md` against a cluster that has the section's fault.

use crate::cluster::Workspace;
use crate::process::assert_contains;
use crate::script::{list_shell_blocks, run_script};

const RUNBOOK: &str = include_str!("../../../../docs/runbook.md");

/// `scenario` must call each shell block of the section, as `run_block_1` and so on. Column
/// alignment is ignored in `expected_texts`.
async fn run_section(
    workspace: &Workspace,
    heading: &str,
    scenario: &str,
    expected_texts: &[&str],
) {
    let section = RUNBOOK.split("\n## ").find(|section| section.starts_with(heading)).unwrap();
    let mut script = format!("HTTP=http://127.0.0.1:{}\n", workspace.base_port() + 2);
    script += include_str!("runbook.sh");
    for (block, number) in list_shell_blocks(section).zip(1..) {
        assert_contains(scenario, &[&format!("run_block_{number}")]);
        script += &format!("run_block_{number}() {{\n{block}}}\n");
    }
    let output = run_script(workspace, &(script + scenario)).await;
    assert_contains(&Vec::from_iter(output.split_whitespace()).join(" "), expected_texts);
}

#[tokio::test]
async fn stalled_member_and_application_positions_are_shown() {
    let scenario = r#"
        sed -i 's/^consumers = .*/consumers = ["ledger"]/' node-0/node.toml
        start_nodes 0 1 2
        seq 3 | publish_lines
        wait_for_status 0 '^Lagging: +node 3 of firm-1$'
        PRODUCER=payments
        CURSOR=$(rivenhall status --profile "$PROFILE" | awk '/^Cursor:/ { print $2 }')
        run_block_1
        run_block_2"#;
    let expected =
        ["Unreachable: node 3 of firm-1", "firm-0/payments 0 3 0 4", "ledger 0 3 never-connected"];
    run_section(&Workspace::generate().await, "Why is it stuck?", scenario, &expected).await;
}

#[tokio::test]
async fn lost_quorum_returns_with_a_node() {
    let scenario = "
        start_nodes 0 1 2
        systemctl stop $UNIT
        wait_for_status 1 '^Quorum: +no'
        PROFILE=node-1/client.toml run_block_1
        run_block_2
        seq 1 | publish_lines";
    let expected = ["Quorum: no, slack -1", "node 0 of firm-0, node 3 of firm-1", r#""id":"0:1""#];
    run_section(&Workspace::generate().await, "Lost quorum", scenario, &expected).await;
}

/// The node's old messages are duplicates, its chain continues, and its peers know of a recovery.
/// `fault` is a command that precedes the section's.
async fn check_disk_replacement(heading: &str, fault: &str) {
    let scenario = &format!(
        "
        start_nodes 0 1 2 3
        seq 1 | publish_lines
        systemctl stop $UNIT
        BACKUP_DIRECTORY=latest
        cp -a $DATA_DIRECTORY backup
        ln -s $PWD/backup $BACKUP_DIRECTORY
        start_nodes 0
        seq 2 | publish_lines
        {fault}
        run_block_1
        test ! -s node-0/environment
        test ! -e $DATA_DIRECTORY.partial
        test ! -L $DATA_DIRECTORY
        seq 3 | publish_lines
        rivenhall status --json --profile node-1/client.toml"
    );
    let expected = [r#""duplicate":true} {"id":"0:3""#, r#""recovery_count":1"#];
    run_section(&Workspace::generate().await, heading, scenario, &expected).await;
}

#[tokio::test]
async fn lost_disk_is_replaced() {
    check_disk_replacement("Lost disk", "").await;
}

#[tokio::test]
async fn backup_is_restored() {
    check_disk_replacement("Restored backup", "").await;
}

#[tokio::test]
async fn failed_copy_of_a_backup_leaves_the_volume_empty() {
    check_disk_replacement("Restored backup", r#"cp() { command cp "$@"; return 1; }"#).await;
}

#[tokio::test]
async fn lost_archive_is_adopted() {
    let scenario = r#"
        printf '\n[archive]\nurl = "file://%s/archive"\nflush_interval = "100ms"\n' "$PWD" >> node-0/node.toml
        start_nodes 0 1 2 3
        seq 1 | publish_lines
        wait_for_status 0 '^Archive: +[1-9]'
        systemctl stop $UNIT
        rm -r archive
        start_nodes 0
        wait_for_status 0 '^Archive: .*--adopt-archive'
        printf SECRET=x > node-0/environment
        run_block_1
        test "$(cat node-0/environment)" = SECRET=x
        wait_for_status 0 '^Archive: +[1-9]'
        systemctl restart $UNIT
        wait_for_status 0 '^Archive: +[1-9]'
        find archive -name '*.index'"#;
    run_section(&Workspace::generate().await, "Lost archive", scenario, &["001.index"]).await;
}

#[tokio::test]
async fn full_disk_names_its_holder_and_resumes_with_a_larger_budget() {
    let workspace = Workspace::generate_with_small_ranges();
    workspace.write_file("input", ("x".repeat(200_000) + "\n").repeat(100));
    let scenario = r#"
        sed -i 's/^consumers = .*/consumers = ["ledger"]/; s/20GiB/16MiB/' node-0/node.toml
        start_nodes 0 1 2 3
        publish_lines < input > receipts &
        publisher=$!
        wait_for_status 0 '^State: .* full.* consumer ledger'
        run_block_1
        NEW_BUDGET=1GiB run_block_2
        wait $publisher
        CONSUMER=ledger NODE=3 run_block_3"#;
    let expected = ["Held by: consumer ledger", "abandoned consumer ledger", "abandoned node 3"];
    run_section(&workspace, "Full disk", scenario, &expected).await;
    assert_eq!(workspace.read_file("receipts").lines().count(), 100);
}

#[tokio::test]
async fn expired_certificate_is_renewed_without_a_restart() {
    let scenario = "
        start_nodes 0 1 2 3
        FIRM_DIRECTORY=firm-0
        rivenhall tls renew --dir $FIRM_DIRECTORY --config node-0/node.toml --validity 8s
        systemctl reload $UNIT
        until curl --silent $HTTP/dashboard.json | grep -o 'tls.certificate expired'; do sleep; done
        until curl --silent $HTTP/readyz | grep 'no quorum'; do sleep; done
        run_block_1
        seq 1 | publish_lines";
    let expected = ["rivenhall_tls_expiry_timestamp_seconds", r#""id":"0:1""#];
    run_section(&Workspace::generate().await, "Expired certificate", scenario, &expected).await;
}

#[tokio::test]
async fn equivocation_is_exported_and_an_orphaned_cursor_entry_is_removed() {
    let workspace = Workspace::generate().await;
    workspace.write_file("node-3/liar.toml", r#"behaviors.equivocate = "0s""#);
    let config_path = workspace.get_path("node-3/node.toml");
    let _liar = rivenhall_testbed::start_liar(&config_path).await.unwrap();
    workspace.write_file("cursor", workspace.create_cursor_token(&["0:1", "3:1000000"]));
    let scenario = r#"
        start_nodes 0 1 2
        wait_for_status 3 '^Unreachable: +-'
        seq 2 | publish_lines
        rivenhall publish --profile node-3/client.toml --subject test cursor &> /dev/null &
        wait_for_status 0 '^Equivocated: +node 3 of firm-1$'
        NODE=3 CURSOR=$(< cursor)
        run_block_1
        run_block_2
        until (! rivenhall cursor check --profile $PROFILE $CURSOR) |& grep orphaned; do sleep; done
        CURSOR=$(run_block_3)
        rivenhall subscribe --profile $PROFILE --cursor $CURSOR --idle-timeout 300ms"#;
    let expected = ["valid: node 3 signed two", "to 3:1000000 are orphaned", r#""payload":"2""#];
    run_section(&workspace, "Compromised node", scenario, &expected).await;
}

#[tokio::test]
async fn limit_is_changed() {
    let scenario = "
        start_nodes 0 1 2 3
        seq 1 | publish_lines
        run_block_1
        FIRM_DIRECTORY=firm-0 run_block_2
        FIRM_DIRECTORY=firm-1 PROFILE=node-2/client.toml run_block_2
        wait_for_status 0 '^Epoch: +1$'
        seq 2 | publish_lines";
    let expected =
        ["max_payload_bytes from 1048576 to 65536", "Not approved by: firm-1", r#""id":"0:2""#];
    run_section(&Workspace::generate().await, "Changing the committee", scenario, &expected).await;
}

/// `approve FIRM...` approves proposal.toml for each firm, and waits until node 0 has entered the next epoch.
const GOVERNANCE_FUNCTIONS: &str = r#"
    epoch=0
    approve() {
      rivenhall committee diff --profile $PROFILE proposal.toml
      for firm; do rivenhall committee approve --dir $firm --output $firm.approval proposal.toml; done
      rivenhall committee submit --profile $PROFILE "${@/%/.approval}"
      wait_for_status 0 "^Epoch: +$((epoch += 1))$"
    }
"#;

#[tokio::test]
async fn new_firm_joins_and_publishes_to_a_running_subscriber() {
    let workspace = Workspace::generate_small_cluster(4);
    let port = workspace.base_port() + 12;
    let scenario = format!(
        r#"{GOVERNANCE_FUNCTIONS}
        start_nodes 0 1 2 3
        seq 1 | publish_lines
        rivenhall subscribe --profile $PROFILE --count 2 > messages &
        subscriber=$!
        until test -s messages; do sleep; done
        FIRM=echo FIRM_DIRECTORY=echo NODE=4 REGION=Lagos
        PEER_ADDRESS=127.0.0.1:{port} GRPC_ADDRESS=127.0.0.1:$(({port} + 1)) HTTP_ADDRESS=127.0.0.1:$(({port} + 2))
        run_block_1
        run_block_2
        cp committee.toml echo
        approve firm-0 firm-1 echo
        ln -s echo/node-4 node-4
        rivenhall client issue --dir echo operator --admin --subscribe '>' --publish '>'
        run_block_3
        NEW_PROFILE=echo/client-operator/client.toml
        until rivenhall status --profile $NEW_PROFILE | grep '^State: .* a learner'; do sleep; done
        rivenhall subscribe --profile $NEW_PROFILE --count 1
        run_block_4
        approve firm-0 firm-1
        rivenhall publish --profile $NEW_PROFILE --subject test --timeout 100s --requires firm-0/payments/1 --lines <<< joined
        wait $subscriber
        cat messages
        rivenhall certificate get --profile $PROFILE 4:1 > certificate.json
        rivenhall committee fetch --profile $PROFILE --output latest.toml
        rivenhall certificate verify --committee latest.toml certificate.json
        rivenhall committee assemble --output latest.toml firm-0/member.toml firm-1/member.toml echo/member.toml
        systemctl restart $UNIT
        wait_for_status 0 '^Quorum: +yes, slack 1 .5 of 5'"#
    );
    let expected = [
        "add node 4 of echo as a learner",
        "voters from 4 (f = 1) to 5 (f = 1)",
        r#""payload":"joined""#,
        "Epoch: 2",
    ];
    run_section(&workspace, "Adding a node", &scenario, &expected).await;
}

#[tokio::test]
async fn full_cluster_removes_the_node_that_holds_its_data_and_seals_its_chain() {
    let workspace = Workspace::generate_small_cluster(5);
    workspace.write_file("input", ("x".repeat(200_000) + "\n").repeat(150));
    let scenario = format!(
        r#"{GOVERNANCE_FUNCTIONS}
        sed -i 's/20GiB/24MiB/; s/^discard_unread_messages = .*/discard_unread_messages = true/' node-*/node.toml
        start_nodes 0 1 2 3 4
        seq 1 | PROFILE=node-3/client.toml publish_lines
        systemctl stop rivenhall@3
        publish_lines < input > receipts &
        publisher=$!
        wait_for_status 0 '^State: .* (full|share).* node 3'
        NODE=3
        run_block_1
        approve firm-0 firm-1
        wait $publisher
        run_block_2
        approve firm-0 firm-1
        rivenhall publish --profile node-2/client.toml --subject test --producer payments --first-sequence 2 --lines <<< 2
        rivenhall status --profile $PROFILE"#
    );
    let expected = [
        "remove node 3 of firm-1",
        "with node 2 as its heir",
        r#""id":"2:1""#,
        "Unreachable: -",
        "firm-1 sealed",
    ];
    run_section(&workspace, "Removing a node", &scenario, &expected).await;
    assert_eq!(workspace.read_file("receipts").lines().count(), 150);
}
