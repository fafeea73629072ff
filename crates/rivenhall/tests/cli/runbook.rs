//! Runs each section of `docs/operations/runbook.md` against a cluster that has the section's
//! fault.

use crate::cluster::Workspace;
use crate::process::assert_contains;
use crate::script::{list_shell_blocks, run_script};

const RUNBOOK: &str = include_str!("../../../../docs/operations/runbook.md");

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
        printf '[limits]\nmax_payload_bytes = 65536\n' > limits.toml
        rivenhall committee propose --profile $PROFILE --limits limits.toml --output proposal.toml
        approve firm-0 firm-1
        wait_for_status 3 '^Epoch: +1$'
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
    let scenario = format!("{GOVERNANCE_FUNCTIONS}{scenario}");
    run_section(&workspace, "Compromised node", &scenario, &expected).await;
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
pub(crate) const GOVERNANCE_FUNCTIONS: &str = r#"
    epoch=0
    approve() {
      rivenhall committee diff --profile $PROFILE proposal.toml
      for firm; do rivenhall committee approve --dir $firm --output $firm.approval proposal.toml; done
      rivenhall committee submit --profile $PROFILE "${@/%/.approval}"
      wait_for_status 0 "^Epoch: +$((epoch += 1))$"
    }
"#;

/// Starts node 4 of the new firm echo as a learner, with the first three blocks of "Adding a node".
fn format_learner_steps(workspace: &Workspace) -> String {
    let port = workspace.base_port() + 12;
    format!(
        r#"FIRM=echo FIRM_DIRECTORY=echo NODE=4 REGION=Lagos
        PEER_ADDRESS=127.0.0.1:{port} GRPC_ADDRESS=127.0.0.1:$(({port} + 1)) HTTP_ADDRESS=127.0.0.1:$(({port} + 2))
        run_block_1
        run_block_2
        cp committee.toml echo
        approve firm-0 firm-1 echo
        ln -s echo/node-4 node-4
        rivenhall client issue --dir echo operator --admin --subscribe '>' --publish '>'
        run_block_3
        NEW_PROFILE=echo/client-operator/client.toml
        until rivenhall status --profile $NEW_PROFILE | grep '^State: .* a learner'; do sleep; done"#
    )
}

#[tokio::test]
async fn new_firm_joins_and_publishes_to_a_running_subscriber() {
    let workspace = Workspace::generate_small_cluster(4);
    let learner_steps = format_learner_steps(&workspace);
    let scenario = format!(
        r#"{GOVERNANCE_FUNCTIONS}
        start_nodes 0 1 2 3
        seq 1 | publish_lines
        rivenhall subscribe --profile $PROFILE --count 2 > messages &
        subscriber=$!
        until test -s messages; do sleep; done
        {learner_steps}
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

#[tokio::test]
async fn promotion_waits_for_a_lagging_learner_and_a_voter_misses_three_changes() {
    let workspace = Workspace::generate_small_cluster(4);
    let learner_steps = format_learner_steps(&workspace);
    workspace.write_file("input", ("x".repeat(200_000) + "\n").repeat(200));
    let scenario = format!(
        r#"{GOVERNANCE_FUNCTIONS}
        sed -i 's/20GiB/24MiB/; s/^discard_unread_messages = .*/discard_unread_messages = true/' node-*/node.toml
        start_nodes 0 1 2 3
        {learner_steps}

        # The input exceeds the voters' disks.
        systemctl stop rivenhall@4
        rivenhall publish --profile $PROFILE --subject test --timeout 140s --lines < input > receipts
        run_block_4
        approve firm-0 firm-1 &
        approval=$!
        until rivenhall committee status --profile $PROFILE | grep -E '^Waiting for nodes: +4$'; do sleep; done
        systemctl start rivenhall@4
        wait $approval
        epoch=2
        rivenhall publish --profile $NEW_PROFILE --subject test --timeout 100s --lines <<< promoted

        systemctl stop rivenhall@3
        echo limits.window_batches = 64 > limits.toml
        for change in '--remove 2' '--seal 2 --absent 3' '--limits limits.toml'; do
          rivenhall committee propose --profile $PROFILE $change --output proposal.toml
          approve firm-0 firm-1 echo
        done
        systemctl stop rivenhall@1
        systemctl start rivenhall@3
        until rivenhall status --profile $PROFILE | grep -E '^3 +firm-1 +connected'; do sleep; done
        rivenhall publish --profile $NEW_PROFILE --subject test --timeout 100s --lines <<< returned"#
    );
    run_section(&workspace, "Adding a node", &scenario, &[r#""id":"4:1""#, r#""id":"4:2""#]).await;
}

#[tokio::test]
async fn observer_serves_everything_holds_no_retention_and_is_never_promoted() {
    let workspace = Workspace::generate_small_cluster(4);
    let port = workspace.base_port() + 12;
    workspace.write_file("input", ("x".repeat(200_000) + "\n").repeat(200));
    let scenario = format!(
        r#"{GOVERNANCE_FUNCTIONS}
        sed -i 's/20GiB/24MiB/; s/^discard_unread_messages = .*/discard_unread_messages = true/' node-*/node.toml
        start_nodes 0 1 2 3
        seq 1 | publish_lines
        FIRM=regulator FIRM_DIRECTORY=regulator NODE=4 REGION=Basel
        PEER_ADDRESS=127.0.0.1:{port} GRPC_ADDRESS=127.0.0.1:$(({port} + 1)) HTTP_ADDRESS=127.0.0.1:$(({port} + 2))
        run_block_1
        eval "$(declare -f run_block_2 | sed s/--add-learner/--add-observer/)"
        run_block_2
        cp committee.toml regulator
        approve firm-0 firm-1 regulator
        ln -s regulator/node-4 node-4
        rivenhall client issue --dir regulator audit --admin --subscribe '>' --publish '>'
        run_block_3
        OBSERVER=regulator/client-audit/client.toml
        until rivenhall subscribe --profile $OBSERVER --count 1; do sleep; done
        rivenhall certificate get --profile $OBSERVER 0:1 > certificate.json
        rivenhall certificate verify --committee regulator/committee.toml certificate.json
        (! run_block_4) 2>&1
        until curl --silent --fail http://$HTTP_ADDRESS/readyz; do sleep; done
        rivenhall subscribe --profile $OBSERVER --since 1h --count 1
        (! rivenhall certificate get --profile $OBSERVER 0:9) 2>&1
        (! rivenhall publish --profile $OBSERVER --subject test --timeout 1s --lines <<< refused) 2>&1

        # The input exceeds the members' disks.
        systemctl stop rivenhall@4
        rivenhall publish --profile $PROFILE --subject test --timeout 140s --lines < input > receipts
        rivenhall publish --profile $PROFILE --subject last --lines <<< latest
        echo RIVENHALL_ARGUMENTS=--rejoin > node-4/environment
        systemctl start rivenhall@4
        until rivenhall status --profile $OBSERVER | grep '^Delivered: *202'; do sleep; done
        rivenhall subscribe --profile $OBSERVER --from earliest --subject last --count 1
        rivenhall committee status --profile $OBSERVER"#
    );
    let expected = [
        "add node 4 of regulator as an observer",
        "certified message 0:1",
        "can then never be promoted",
        "has not delivered message 0:9",
        r#""payload":"latest""#,
        "Observers: 4",
    ];
    run_section(&workspace, "Adding a node", &scenario, &expected).await;
}

#[tokio::test]
async fn two_of_four_node_keys_are_replaced_and_old_messages_stay_readable_and_provable() {
    let workspace = Workspace::generate_with_spare_ports(4, 2);
    let base_port = workspace.base_port();
    let scenario = format!(
        r#"{GOVERNANCE_FUNCTIONS}
        start_nodes 0 1 2 3
        cp committee.toml genesis.toml
        seq 2 | PROFILE=node-1/client.toml publish_lines
        rivenhall certificate get --profile $PROFILE 1:1 > old.json
        for NODE in 1 3; do
          SUCCESSOR=$((4 + NODE / 2)) OWNER=firm-$((NODE / 2))
          port=$(({base_port} + 3 * SUCCESSOR))
          systemctl stop rivenhall@$NODE
          rivenhall committee export --profile $PROFILE > earlier.json
          rivenhall keygen node --dir $OWNER --id $SUCCESSOR --region local --peer-address 127.0.0.1:$port \
            --grpc-address 127.0.0.1:$((port + 1)) --http-address 127.0.0.1:$((port + 2))
          rivenhall committee propose --profile $PROFILE --add-learner $OWNER/member.toml --output proposal.toml
          approve firm-0 firm-1
          rivenhall committee fetch --profile $PROFILE --output $OWNER/committee.toml
          ln -s $OWNER/node-$SUCCESSOR .
          systemctl start rivenhall@$SUCCESSOR
          run_block_1
          approve firm-0 firm-1
          run_block_2
          approve firm-0 firm-1
          run_block_3
          approve firm-0 firm-1
          run_block_4
        done
        rivenhall committee export --profile $PROFILE > history.json
        rivenhall certificate verify --committee genesis.toml --history earlier.json old.json
        (! rivenhall certificate verify --committee genesis.toml --history history.json old.json) 2>&1
        rivenhall certificate get --profile $PROFILE 1:1 > endorsed.json
        rivenhall certificate verify --committee genesis.toml --history history.json endorsed.json

        systemctl stop rivenhall@2
        rm -r node-2/data
        start_nodes 2
        seq 3 | publish_lines
        rivenhall subscribe --profile node-2/client.toml --count 3"#
    );
    let expected = [
        "require endorsements for certificates of epoch 0",
        "Keys: at most f have been removed",
        "its signatures are of epoch 0, which the firms have retired",
        "Keys: endorsed by 2 voters of epoch 8",
        r#""duplicate":true} {"id":"0:1""#,
        r#""payload":"1""#,
    ];
    run_section(&workspace, "Lost or leaked node key", &scenario, &expected).await;
}

#[tokio::test]
async fn lost_or_leaked_governance_key_is_replaced_and_then_approves_nothing() {
    let scenario = format!(
        r#"{GOVERNANCE_FUNCTIONS}
        start_nodes 0 1 2 3
        cp -r firm-1 leaked
        rm firm-1/governance.key
        cp -r node-2 node-3 firm-1
        FIRM_DIRECTORY=firm-1
        run_block_1
        (! rivenhall committee approve --dir leaked --output leaked.approval proposal.toml) 2>&1
        approve firm-0 firm-1
        until curl --silent $HTTP/dashboard.json | grep '"proposals":\[\]' > /dev/null; do sleep; done

        # A key approves until its replacement is decided.
        rivenhall keygen governance --dir firm-0 --replace
        echo limits.window_batches = 64 > limits.toml
        rivenhall committee propose --profile $PROFILE --limits limits.toml --output proposal.toml
        (! rivenhall committee approve --dir leaked --output leaked.approval proposal.toml) 2>&1
        rivenhall committee approve --dir firm-0 --output approval.toml proposal.toml
        rivenhall committee submit --profile $PROFILE --partial approval.toml
        until curl --silent $HTTP/dashboard.json | grep '"missing_firms":\["firm-1"\]' > /dev/null; do sleep; done
        approve firm-1

        rivenhall committee fetch --profile $PROFILE --output committee.toml
        rivenhall committee check committee.toml --member firm-1/member.toml
        rivenhall committee assemble --output committee.toml firm-0/member.toml firm-1/member.toml
        (! rivenhall committee propose --profile $PROFILE --replace-governance-key leaked/member.toml --output old.toml) 2>&1
        systemctl restart $UNIT
        wait_for_status 0 '^State: +ready'"#
    );
    let expected = ["replace governance_key", "is listed with", "has used it before"];
    run_section(
        &Workspace::generate().await,
        "Lost or leaked governance key",
        &scenario,
        &expected,
    )
    .await;
}

#[cfg(feature = "next-release")]
#[tokio::test]
async fn nodes_upgrade_and_go_back_under_load_until_the_firms_raise_the_protocol_version() {
    let scenario = format!(
        r#"{GOVERNANCE_FUNCTIONS}
        mkdir next
        ln -s '{}' next/rivenhall
        install_next() {{ echo "local PATH=$PWD/next:\$PATH" > node-$1/environment; }}
        start_nodes 0 1 2 3
        (while [ ! -e finished ] && [ -e next ]; do echo $((++count)); sleep; done; echo $count > count) |
          PROFILE=firm-0/client.toml publish_lines > receipts &
        publisher=$!
        VERSION=2
        install_next 0
        run_block_1
        for node in 1 2 3; do install_next $node; systemctl stop rivenhall@$node; start_nodes $node; done
        rm node-3/environment
        systemctl stop rivenhall@3
        start_nodes 3
        wait_for_status 0 '^3 +firm-1 +connected .* 1$'
        run_block_2
        (! rivenhall committee diff --profile $PROFILE proposal.toml) 2>&1

        # The firms raise it anyway.
        for firm in firm-0 firm-1; do rivenhall committee approve --dir $firm --output $firm.approval proposal.toml; done
        rivenhall committee submit --profile $PROFILE firm-0.approval firm-1.approval
        wait_for_status 0 '^Protocol version: +2$'
        until ! kill -0 "$(< node-3/node.pid)" || rivenhall status --profile node-3/client.toml | grep 'upgrade this node'; do sleep; done
        rivenhall status --profile $PROFILE
        kill "$(< node-3/node.pid)" || true
        wait "$(< node-3/node.pid)" || true
        install_next 3
        start_nodes 3
        wait_for_status 3 '^Epoch: +1$'
        touch finished
        wait $publisher
        rivenhall subscribe --profile node-3/client.toml --count $(< count) | grep -o '"payload":"[0-9]*"' | tr -dc '0-9\n' | cmp - <(seq $(< count))

        systemctl stop rivenhall@3
        (! rivenhall node run --config node-3/node.toml) 2>&1"#,
        env!("CARGO_BIN_EXE_rivenhall-next")
    );
    let expected = [
        "protocol_version 2 would stop node 3 of firm-1",
        "the committee has protocol_version 2, but node 3 of firm-1 has 1",
        "the firms have raised protocol_version to 2",
    ];
    run_section(&Workspace::generate().await, "Upgrading", &scenario, &expected).await;
}
