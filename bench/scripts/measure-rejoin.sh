#!/usr/bin/env bash
# Times the rejoin of a wiped site under load: measure-rejoin.sh BACKUP_DIRECTORY NEW_CLUSTER_DIRECTORY.
# The other sites share the backup's files by hard links; the last site copies every byte through a socket.
# Needs ORDO_PASSWORD. The variables below can be set in the environment.
set -euo pipefail
backup_directory=${1:?backup directory}
cluster_directory=${2:?cluster directory}
: "${SITES:=3}" "${BASE_PORT:=5440}" "${RATE:=20000}" "${READ_RATE:=20000}" "${WARM_UP_SECONDS:=20}"
: "${BASELINE_SECONDS:=30}" "${REJOIN_SECONDS:=180}" "${LINK_MBIT:=0}" "${VERIFY:=true}"
ordo=$(dirname "${BASH_SOURCE[0]}")/../../ordo
joiner_log=$cluster_directory/site-$SITES.log

control_cluster() { "$ordo" cluster "$@" --data-dir "$cluster_directory"; }

format_url() { echo "--url=jdbc:postgresql://127.0.0.1:$((BASE_PORT + $1))/ordo?sslmode=disable"; }

# run_load LABEL SECONDS: loads all sites but the joiner, and writes the progress to LABEL.log.
run_load() {
  local urls=() site
  for ((site = 1; site < SITES; site++)); do urls+=("$(format_url "$site")"); done
  "$ordo" bench run "${urls[@]}" --results "$cluster_directory/results" --label "$1" --rate "$RATE" \
    --read-rate "$READ_RATE" --warm-up "$WARM_UP_SECONDS" --duration "$2" >"$cluster_directory/$1.log" 2>&1
}

wait_for_joiner() {
  until curl --silent --fail --output /dev/null "http://127.0.0.1:$((BASE_PORT + 40 + SITES))/health/ready"; do
    kill -0 "$(cut -d' ' -f1 "$cluster_directory/site-$SITES.pid")"
    sleep 0.2
  done
}

control_cluster start --restore "$backup_directory" --sites "$SITES" --base-port "$BASE_PORT" \
  --set log.retention=512MB >/dev/null
trap 'control_cluster stop' EXIT
control_cluster kill "$SITES"
rm -r "$cluster_directory/site-$SITES/data" "$joiner_log"
((LINK_MBIT == 0)) || control_cluster link "$SITES" --mbit "$LINK_MBIT"

run_load baseline "$BASELINE_SECONDS"
run_load rejoin "$REJOIN_SECONDS" &
load_pid=$!
until grep --quiet --no-messages '^measure' "$cluster_directory/rejoin.log"; do
  kill -0 "$load_pid"
  sleep 0.2
done
start_seconds=$SECONDS
control_cluster restart "$SITES"
wait_for_joiner
rejoin_seconds=$((SECONDS - start_seconds))
wait "$load_pid"

if [[ $VERIFY == true ]]; then
  "$ordo" verify --data-dir "$cluster_directory" &
  verify_pid=$!
  "$ordo" bench check "$(format_url "$SITES")" --results "$cluster_directory/results" --skip-preloaded
  wait "$verify_pid"
fi
for label in baseline rejoin; do
  echo "$label:"
  grep -E '^(all|  site)' "$cluster_directory/$label.log"
done
grep -E 'State transfer: ' "$joiner_log" | sed -n '1p;$p'
grep -E 'Site [0-9]+ is ' "$joiner_log"
echo "active after $rejoin_seconds s"
