//! What stays readable after a retirement or the replacement of a node (M8, M13, G3).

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

#[tokio::test]
async fn successor_continues_the_archive_of_a_node_whose_key_is_lost() {
    let workspace = Workspace::generate_small_cluster(4);
    let port = workspace.base_port() + 12;
    workspace.write_file("input", ("x".repeat(200_000) + "\n").repeat(200));
    let script = format!(
        r#"{}{GOVERNANCE_FUNCTIONS}
        add_archive() {{ printf '\n[archive]\nurl = "file://%s/archive"\nflush_interval = "100ms"\n' "$PWD" >> $1; }}
        wait_for_archive() {{ until rivenhall status --profile $1 | grep -E "^Archive: +$2"; do sleep; done; }}
        sed -i 's/20GiB/24MiB/; s/^discard_unread_messages = .*/discard_unread_messages = true/' node-*/node.toml
        add_archive node-3/node.toml
        start_nodes 0 1 2 3
        publish_lines < input > /dev/null
        wait_for_status 3 '^Delivered: +200$'
        wait_for_archive node-3/client.toml '[1-9].* 0 batches pending$'
        systemctl stop rivenhall@3
        rm -r node-3

        rivenhall keygen node --dir firm-1 --id 4 --region local --peer-address 127.0.0.1:{port} \
          --grpc-address 127.0.0.1:$(({port} + 1)) --http-address 127.0.0.1:$(({port} + 2))
        ln -s firm-1/node-4 .
        add_archive node-4/node.toml
        echo 'predecessor = 3' >> node-4/node.toml
        rivenhall committee propose --profile $PROFILE --add-learner firm-1/member.toml --output proposal.toml
        approve firm-0 firm-1
        rivenhall committee fetch --profile $PROFILE --output firm-1/committee.toml
        (! rivenhall node check --config node-4/node.toml) 2>&1
        mv node-4/node.toml archiving.toml
        sed '/^\[archive/,$d' archiving.toml > node-4/node.toml
        systemctl start rivenhall@4
        rivenhall committee propose --profile $PROFILE --remove 3 --promote 4 --output proposal.toml
        approve firm-0 firm-1
        rivenhall committee fetch --profile $PROFILE --output firm-1/committee.toml
        sed 's/^committee = .*/committee = "committee.toml"/; /^\[\[endpoints/,$d' firm-1/client.toml > firm-1/successor.toml
        printf '[[endpoints]]\nnode = 4\naddress = "127.0.0.1:%s"\n' $(({port} + 1)) >> firm-1/successor.toml
        SUCCESSOR=firm-1/successor.toml
        count_messages() {{ rivenhall subscribe --profile $SUCCESSOR --from earliest --until $END | wc -l; }}
        END=$(rivenhall status --profile $PROFILE | awk '/^Cursor:/ {{ print $2 }}')
        count=$(count_messages)
        test $count -lt 200

        mv archiving.toml node-4/node.toml
        echo RIVENHALL_ARGUMENTS=--adopt-archive > node-4/environment
        systemctl restart rivenhall@4
        rm node-4/environment
        rivenhall publish --profile $PROFILE --subject test --lines <<< later
        END=$(rivenhall status --profile $PROFILE | awk '/^Cursor:/ {{ print $2 }}')
        until test "$(count_messages)" = 201; do sleep; done
        wait_for_archive $SUCCESSOR '[1-9].* 0 batches pending$'

        # The successor's own indexes need no second adoption.
        systemctl stop rivenhall@4
        rm -r node-4/data
        systemctl start rivenhall@4
        until test "$(count_messages)" = 201; do sleep; done
        rivenhall certificate get --profile $SUCCESSOR 0:1"#,
        include_str!("runbook.sh")
    );
    let expected = ["invalid archive.predecessor", r#""producer_sequence": 1,"#];
    assert_contains(&run_script(&workspace, &script).await, &expected);
}
