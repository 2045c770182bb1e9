#!/usr/bin/env bash
# Starts nine sites and nine generators at once, and prints the commits of each 5 s that took under 2 s: measure-cold-start.sh URL_PARAMETERS
# Run it in a checkout. The arguments replace the timeouts of the URL in docs/guides/failover.md.
set -euo pipefail
: "${1:?URL_PARAMETERS}" "${BASE_PORT:=5440}" "${SCALE:=0.05}" "${RATE:=10000}" "${READ_RATE:=30000}" "${DURATION_SECONDS:=40}"
directory=$(mktemp -d)
run_cluster() { ./ordo cluster "$@" --data-dir "$directory/cluster" >/dev/null; }
trap 'run_cluster stop; rm -rf "$directory"' EXIT
run_cluster start --sites 9 --base-port "$BASE_PORT"
ORDO_PASSWORD=$(<"$directory/cluster/password")
export ORDO_PASSWORD
./ordo bench load --data-dir "$directory/cluster" --scale "$SCALE" >/dev/null 2>&1
start_epoch_seconds=$((EPOCHSECONDS + 10))
for region in {1..9}; do
  hosts=$(for offset in 0 1 2; do echo "127.0.0.1:$((BASE_PORT + (region + offset - 1) % 9 + 1))"; done | paste -sd,)
  ORDO_JAVA_OPTIONS="-Xmx1g -XX:ActiveProcessorCount=4" ./ordo bench run --results "$directory/cluster/bench-results" \
    --url "jdbc:postgresql://$hosts/ordo?targetServerType=primary&sslmode=verify-full&sslrootcert=$(find "$directory/cluster/site-1" -name ca.crt)&$1" \
    --site-count 9 --first-site "$region" --request-ids --first-seat 0 --rate "$RATE" --read-rate "$READ_RATE" \
    --warm-up 0 --duration "$DURATION_SECONDS" --start-at $start_epoch_seconds >"$directory/region-$region.log" 2>&1 &
done
wait
awk '/^measure/ { commits[int($2 / 5)] += $5 }
  END { for (period = 0; period in commits; period++) printf "%d s: %d commits a second\n", 5 * period, commits[period] / 5 }' "$directory"/region-*.log
