#!/usr/bin/env bash
# Runs a scenario of 4 nodes on 4 cores, while nodes 0 and 1 share the first one with busy loops
# (journal/decisions/publisher-overload.md).
#
#   experiments/starve_firm.sh target/release scenarios/publisher-spike.toml FIRST_CORE LOOP_COUNT
set -euo pipefail

# The testbed starts this script as its node binary.
if [[ $1 == node ]]; then
  [[ $* == *node-[01]/* ]] && core=$FIRST_CORE || core=$((FIRST_CORE + 1))
  exec taskset -c "$core" "$BINARY_DIRECTORY/rivenhall" "$@"
fi

BINARY_DIRECTORY=$(realpath "$1")
export BINARY_DIRECTORY FIRST_CORE=$3
trap 'kill $(jobs -p)' EXIT
# At the priority that the testbed gives its nodes.
for _ in $(seq "$4"); do nice -n 19 taskset -c "$FIRST_CORE" sh -c 'while :; do :; done' & done
taskset -c "$((FIRST_CORE + 2)),$((FIRST_CORE + 3))" "$BINARY_DIRECTORY/rivenhall-testbed" \
  run "$2" --node-binary "$(realpath "$0")"
