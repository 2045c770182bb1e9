#!/usr/bin/env bash
# Restarts a region's voter and then its standby, while each of three regions has a ninth of the peak:
# measure-region-restart.sh BACKUP CLUSTER_DIRECTORY [OPTIONS OF `ordo cluster start`]. Run it in a checkout, with ORDO_PASSWORD.
set -euo pipefail
backup=${1:?backup directory}
directory=${2:?cluster directory}
run_cluster() { ./ordo cluster "$@" --data-dir "$directory"; }

mkdir "$directory" # It is deleted at the end, so it must be new.
trap 'run_cluster stop; rm -rf "$directory"' EXIT
run_cluster start --sites 3 --standbys 1 --restore "$backup" --set cpu.count=8 "${@:3}" >/dev/null
./ordo bench run --data-dir "$directory" --failover --request-ids --rate 6666 --read-rate 66666 --warm-up 15 --duration 600 \
  >"$directory/load.log" 2>&1 &
generator_pid=$!
until grep -q '^measure  *2 s' "$directory/load.log"; do kill -0 "$generator_pid" && sleep 0.2 || exit 1; done
for site in 1 4; do
  SECONDS=0
  run_cluster restart "$site"
  run_cluster start >/dev/null
  echo "site $site: ready $SECONDS s after SIGTERM"
done
kill "$generator_pid"
wait "$generator_pid" || true
awk '/^measure/ { failures += $11; updates = updates " " int($16); reads = reads " " int($21) }
  END { print "failures: " failures "\nupdate p99 by second, ms:" updates "\nread p99 by second, ms:" reads }' "$directory/load.log"
