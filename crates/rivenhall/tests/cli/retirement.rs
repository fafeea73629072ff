//! A retirement while the members hold only shards of what an absent member lacks (M8, M13).

use crate::cluster::Workspace;
use crate::process::assert_contains;
use crate::runbook::GOVERNANCE_FUNCTIONS;
use crate::script::run_script;

#[tokio::test]
async fn absent_member_rebuilds_shards_of_a_retired_epoch_whose_holders_cannot_be_removed() {
    let workspace = Workspace::generate_small_cluster(7);
    workspace.write_file("input", ("x".repeat(200_000) + "\n").repeat(10));
    let script = format!(
        r#"{}{GOVERNANCE_FUNCTIONS}
        sed -i 's/20GiB/48MiB/; s/^discard_unread_messages = .*/discard_unread_messages = true/' node-[0-5]/node.toml
        start_nodes 0 1 2 3 4 5
        propose() {{ rivenhall committee propose --profile $PROFILE --output proposal.toml "$@"; }}
        propose --remove 4 --remove 5
        for firm in firm-{{0..2}}; do rivenhall committee approve --dir $firm --output $firm.approval proposal.toml; done
        count=0
        until test "$(find node-[0-5]/data -name '*.shards' -printf '%h\n' | sort -u | wc -l)" = 6; do
          rivenhall publish --profile node-$((count / 10 % 6))/client.toml --subject test --timeout 100s --lines < input > /dev/null
          ((count += 10))
          sleep
        done
        until (! propose --remove 4 --remove 5) |& grep 'holds shards'; do sleep; done
        (! rivenhall committee submit --profile $PROFILE firm-?.approval) 2>&1
        (! propose --remove 3 --remove 4 --remove 5 --remove 6) 2>&1
        rm firm-?/approvals.toml

        echo limits.max_producers = 1000000 > limits.toml
        propose --limits limits.toml
        approve firm-0 firm-1 firm-2
        propose --retire --absent 6
        approve firm-0 firm-1 firm-2
        rivenhall committee fetch --profile $PROFILE --output committee.toml
        start_nodes 6
        test "$(rivenhall subscribe --profile node-6/client.toml --count $count | wc -l)" = $count"#,
        include_str!("runbook.sh")
    );
    let expected =
        ["firm-0.approval: the node holds shards", "would have 3 voters; expected at least 4"];
    assert_contains(&run_script(&workspace, &script).await, &expected);
}
