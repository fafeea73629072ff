# The environment of docs/operations/runbook.md for node 0 of a generated cluster, with a mock of systemd.

UNIT=rivenhall@0
CONFIG_DIRECTORY=node-0
DATA_DIRECTORY=node-0/data
COMMITTEE=committee.toml
PROFILE=node-0/client.toml
export no_proxy=127.0.0.1

systemctl() {
  local directory=node-${2#*@} RIVENHALL_ARGUMENTS=
  case $1 in
    start)
      if [ -e "$directory/environment" ]; then source "$directory/environment"; fi
      rivenhall node run --config "$directory/node.toml" $RIVENHALL_ARGUMENTS \
        >> "$directory/node.log" 2>&1 &
      echo $! > "$directory/node.pid" ;;
    stop) kill "$(< "$directory/node.pid")"; wait "$(< "$directory/node.pid")" ;;
    reload) kill -HUP "$(< "$directory/node.pid")" ;;
    restart) systemctl stop "$2"; systemctl start "$2" ;;
    *) return 1 ;;
  esac
}

# Ends a polling loop before the test's own timeout, so that the shell stops its nodes.
sleep() {
  ((SECONDS < 150))
  command sleep 0.1
}

wait_for_status() {
  until rivenhall status --profile "node-$1/client.toml" | grep -E "$2" > /dev/null; do sleep; done
}

start_nodes() {
  for node; do systemctl start "rivenhall@$node"; done
  for node; do wait_for_status "$node" '^State: +ready'; done
}

publish_lines() {
  rivenhall publish --profile "$PROFILE" --subject test --producer payments --timeout 140s --lines
}
