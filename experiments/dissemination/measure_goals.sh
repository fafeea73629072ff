#!/usr/bin/env bash
# Usage: measure_goals.sh SCALE_COLLAPSE [PATTERN [ARGUMENTS]]
# Prints one line for each case whose name matches PATTERN: the p99 in ms at the 90th percentile node in the
# worst and in the last second of the load, the same at the last node, and that second's median cores and
# bytes across regions per payload byte. Every second is saved in $TMPDIR.
set -euo pipefail
binary=$1 pattern=${2:-.} extra_arguments=${3:-}
grep -E "^[^ ]*($pattern)" <<'CASES' | while read -r name seconds arguments; do
no-fault 4
loss-0.1 6 --loss-percent 0.1
loss-1 6 --loss-percent 1
small-loss-0.1 6 --rate 10000 --packet-bytes 1500 --loss-percent 0.1
small-loss-1 6 --rate 10000 --packet-bytes 1500 --loss-percent 1
away 10 --slow-count 1 --slow-cores 0
starved 7 --slow-count 3 --slow-cores 1
silent 7 --silent-count 21
silent-loss 7 --silent-count 21 --loss-percent 0.1
dropping 7 --dropping-count 21
dropping-loss 7 --dropping-count 21 --loss-percent 0.1
withholding 7 --withholding-count 21
abstaining 7 --abstaining-count 21
abstaining-starved 12 --abstaining-count 21 --slow-count 4 --slow-cores 1.3 --pause-rate 1 --fault-start 0 --fault-seconds 100
eclipse 7 --dropping-count 21 --eclipsed-node 20
region-down 17 --dropping-count 13 --loss-percent 0.05 --slow-region 4 --slow-cores 0 --fault-seconds 5
jump 4 --ramp-seconds 0.001
cold-jump 4 --ramp-seconds 0.001 --cold
burst 17 --burst-factor 2 --fault-start 1 --fault-seconds 10 --cores 3.2 --spread 0.2
CASES
  output=${TMPDIR:-/tmp}/$(basename "$binary")-$name${extra_arguments// /}.txt
  $binary --nodes 64 --skew 1 --threads 2 --drain-seconds 2 --seconds "$seconds" $arguments $extra_arguments >"$output"
  tr -d '[],' <"$output" | awk -v name="$name" -v last=$((seconds - 1)) '
    $1 ~ /^[0-9]+$/ && NF > 9 { if ($5 > decile) decile = $5; if ($2 > maximum) maximum = $2 }
    $1 == last && NF > 9 { end = sprintf("%5d | %5d | %.2f | %4.1f", $5, $2, $8, $(NF - 9)) }
    /incomplete/ { printf "%-15s worst %5d | %5d  last %s  incomplete %d\n", name, decile, maximum, end, $1 }'
done
