#!/usr/bin/env bash
# Injects faults into a new local cluster of the checkout in the current directory, and prints what each cost its own region and the others.
# Each region has a generator with request ids and the URL of docs/guides/failover.md. Needs Linux, gcc, curl, psql and Python 3.
#   measure-faults.sh FAULT:SITE...     Site 1 is the usual sequencer, which the report marks with "*". A standby's id follows those of the voters.
# Faults: none, slow-sync (each fsync takes 2 s), slow-cpu (half a core), kill, pause, cut-off, restart, replace (by an empty disk).
# BACKUP names a backup with the rail data, whose password is ORDO_PASSWORD. With KEEP_DIRECTORY, the logs are copied there.
set -euo pipefail
: "${1:?FAULT:SITE}" "${SITE_COUNT:=9}" "${STANDBY_COUNT:=1}" "${BASE_PORT:=5440}" "${SCALE:=0.5}" "${RATE:=20000}" "${READ_RATE:=200000}"
: "${WARM_UP_SECONDS:=10}" "${SLOW_SECONDS:=60}" "${OUTAGE_SECONDS:=5}" "${CLUSTER_OPTIONS:=}"
script_directory=$(dirname "$0")
directory=$(mktemp -d)
data_directory=$directory/cluster
generator_pids=() spinner_pid=

run_cluster() {
  LD_PRELOAD=$directory/slow-sync.so SYNC_DELAY_FILE=$directory/sync-delay ./ordo cluster "$@" --data-dir "$data_directory" >/dev/null
}

clean_up() {
  kill "${generator_pids[@]}" $spinner_pid 2>/dev/null || true
  rm -f "$directory/sync-delay"
  run_cluster stop
  [[ -z ${KEEP_DIRECTORY:-} ]] || cp "$directory"/*.{log,txt} "$data_directory"/*.log "$KEEP_DIRECTORY" || true
  rm -rf "$directory"
}

run_sql() { PGPASSWORD=$ORDO_PASSWORD psql -qAt -h 127.0.0.1 -p $((BASE_PORT + $1)) -U ordo -c "$2" "dbname=ordo application_name=faults-$1"; }

fetch_page() { curl --silent --fail --max-time 2 "http://127.0.0.1:$((BASE_PORT + 40 + $1))/$2"; }

get_pid() { cut -d' ' -f1 "$data_directory/site-$1.pid"; }

get_region() { echo $((($1 - 1) % SITE_COUNT + 1)); }

is_sequencer() { [[ $(fetch_page "$1" status | python3 -c 'import json, sys; print(json.load(sys.stdin)["is_sequencer"])') == True ]]; }

wait_until() {
  local deadline=$((SECONDS + $1))
  until "${@:2}" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || { echo "timeout after $1 s: ${*:2}" >&2 && return 1; }
    sleep 0.2
  done
}

# Prints the URL of a region: its voter, its standby, and the next two regions' voters.
format_url() {
  local hosts=127.0.0.1:$((BASE_PORT + $1))
  (($1 > STANDBY_COUNT)) || hosts+=,127.0.0.1:$((BASE_PORT + SITE_COUNT + $1))
  hosts+=,127.0.0.1:$((BASE_PORT + $(get_region $(($1 + 1))))),127.0.0.1:$((BASE_PORT + $(get_region $(($1 + 2)))))
  echo "jdbc:postgresql://$hosts/ordo?$(sed -n 's/^jdbc:postgresql:.*?\(.*\)&ApplicationName.*/\1/p' "$script_directory/../../docs/guides/failover.md" |
    sed "s|ca.crt|$(find "$data_directory/site-1" -name ca.crt)|")"
}

start_generators() {
  local region start_epoch_seconds=$((EPOCHSECONDS + 10))
  for ((region = 1; region <= SITE_COUNT; region++)); do
    ORDO_JAVA_OPTIONS="-Xmx1g -XX:ActiveProcessorCount=4 ${GENERATOR_JAVA_OPTIONS:-}" "$script_directory/../../ordo" bench run --url "$(format_url $region)" \
      --results "$data_directory/bench-results" --site-count "$SITE_COUNT" --first-site $region --request-ids --first-seat 0 \
      --rate "$RATE" --read-rate "$READ_RATE" --warm-up "$WARM_UP_SECONDS" --duration 3600 \
      --start-at $start_epoch_seconds >"$directory/region-$region.log" 2>&1 &
    generator_pids+=($!)
  done
  for ((region = 1; region <= SITE_COUNT; region++)); do
    wait_until $((WARM_UP_SECONDS + 90)) grep -q ^measure "$directory/region-$region.log"
  done
}

# Succeeds if each region has committed most of its rate, with a p99 under 300 ms, in each of its last five seconds.
is_load_steady() {
  tail -qn5 "$directory"/region-*.log | awk -v rate=$((RATE / SITE_COUNT)) '$1 != "measure" || $5 < 0.8 * rate || $11 > 0 || $16 > 300 { exit 1 }'
}

# Ends the region's sessions at other sites within about 2 s, as a pool's maximum lifetime would later.
return_clients() {
  local site
  for ((site = 1; site <= SITE_COUNT + STANDBY_COUNT; site++)); do
    ((site == $1)) || wait_until 60 run_sql $site "SELECT pg_terminate_backend(pid), pg_sleep(0.004)
      FROM pg_stat_activity WHERE application_name = 'bench-$1'" >/dev/null
  done
}

# Runs a command, and records its period for the report. Arguments: a name, a site, the command.
record_period() {
  local start_epoch_seconds=$EPOCHREALTIME
  "${@:3}"
  echo "$1:$2 $(get_region "$2") $start_epoch_seconds $EPOCHREALTIME" >>"$directory/faults.txt"
}

inject_fault() {
  local pid core_list
  pid=$(get_pid "$2")
  case $1 in
    none) sleep 10 ;;
    slow-sync)
      echo "$pid 2000" >"$directory/sync-delay"
      sleep "$SLOW_SECONDS"
      rm "$directory/sync-delay"
      sleep 3
      ;;
    slow-cpu)
      core_list=$(awk '/^Cpus_allowed_list/ { print $2 }' "/proc/$pid/status")
      taskset -apc "${core_list##*[-,]}" "$pid" >/dev/null
      taskset -c "${core_list##*[-,]}" nice -n -10 sh -c 'while :; do :; done' &
      spinner_pid=$!
      sleep "$SLOW_SECONDS"
      kill $spinner_pid
      spinner_pid=
      wait_until 5 taskset -apc "$core_list" "$pid"
      ;;
    kill) kill -KILL "$pid" && sleep "$OUTAGE_SECONDS" ;;
    pause) kill -STOP "$pid" && sleep "$OUTAGE_SECONDS" && kill -CONT "$pid" ;;
    cut-off)
      run_cluster partition "$2" "$(seq $((SITE_COUNT + STANDBY_COUNT)) | grep -vx "$2" | paste -sd,)"
      sleep "$OUTAGE_SECONDS"
      run_cluster heal
      ;;
    restart | replace)
      [[ $1 == restart ]] || { run_cluster kill "$2" && rm -r "$data_directory/site-$2/data"; }
      run_cluster restart "$2"
      wait_until 900 fetch_page "$2" health/ready
      ;;
    *) echo "unknown fault=$1" >&2 && false ;;
  esac
}

# Gives the site its process, its vote and its clients back, and site 1 the order.
recover_site() {
  kill -0 "$(get_pid "$1")" 2>/dev/null || run_cluster restart "$1"
  wait_until 900 fetch_page "$1" health/ready
  (($1 > STANDBY_COUNT)) || wait_until 60 run_sql "$1" "SELECT ordo_promote_standby($1)" >/dev/null
  return_clients "$(get_region "$1")"
  wait_until 15 is_sequencer 1 2>/dev/null || true # Among few sites, another one can be as good.
  sleep 2
}

trap clean_up EXIT
gcc -shared -fPIC -o "$directory/slow-sync.so" "$script_directory/slow-sync.c"
# shellcheck disable=SC2086 # CLUSTER_OPTIONS holds several words.
run_cluster start --base-port "$BASE_PORT" --sites "$SITE_COUNT" --standbys "$STANDBY_COUNT" ${BACKUP:+--restore "$BACKUP"} $CLUSTER_OPTIONS
ORDO_PASSWORD=$(<"$data_directory/password")
export ORDO_PASSWORD
[[ -n ${BACKUP:-} ]] || ./ordo bench load --data-dir "$data_directory" --scale "$SCALE" >"$directory/load.log" 2>&1
start_generators
# Until the code is compiled, requests time out, queue, and move their connections to other regions.
wait_until 180 is_load_steady
return_pids=()
for region in $(seq "$SITE_COUNT"); do
  return_clients "$region" &
  return_pids+=($!)
done
wait "${return_pids[@]}"
sleep 60 # The other sites detach these clients.
start_seconds=$SECONDS start_steal_ticks=$(awk '$1 == "cpu" { print $9 }' /proc/stat)
for argument in "$@"; do
  fault=${argument%:*} site=${argument#*:}
  name=$fault
  if is_sequencer "$site"; then name="*$fault"; fi
  record_period "$name" "$site" inject_fault "$fault" "$site"
  [[ $fault == none || $fault == slow-sync ]] || record_period recovery "$site" recover_site "$site"
  sleep 2
done
awk -v ticks="$start_steal_ticks" -v seconds=$((SECONDS - start_seconds)) '$1 == "cpu" { printf "steal: %.2f cores\n", ($9 - ticks) / seconds / 100 }' /proc/stat
kill "${generator_pids[@]}"
wait "${generator_pids[@]}" || true
generator_pids=()
for ((region = 1; region <= SITE_COUNT; region++)); do
  "$script_directory/../../ordo" bench report --timeline "$data_directory/bench-results/run-site-$region-"* >>"$directory/region-$region.log" &
done
wait
"$script_directory/report-faults.py" "$directory"
if grep -h ANOMALY "$directory"/region-*.log; then exit 1; fi
./ordo bench check --data-dir "$data_directory" ${BACKUP:+--skip-preloaded} 2>&1 | tail -1
