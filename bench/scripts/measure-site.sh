#!/usr/bin/env bash
# One machine's part of a measurement on separate machines: measure-site.sh STEP [ARGUMENTS].
# Run each step on all machines at about the same time, except `import` and `load-shop`, which site 1 runs alone.
#   import SCALE|full    builds the rail data and every site's directory
#   copy                 fetches this site's directory; table files pass along the chain of sites
#   start, stop, status  control this site's process; `start` returns once the site is ready
#   load-shop [OPTIONS]  adds the tables of `checkout` and `opening`
#   run LABEL WARM_UP_SECONDS DURATION_SECONDS [OPTIONS]  runs `ordo bench run`; site 1 prints the merged report
#   check [OPTIONS]      checks site 1's rows against all runs, and compares the rows of all sites
# Required: SITE (from 1), HOSTS (all of them, separated by spaces), ORDO (bin/ordo of an unpacked archive),
# WORK_DIRECTORY and RESULT_DIRECTORY. Optional: BASE_PORT, URL (of this site's generator), GENERATOR (another bin/ordo),
# and PROFILER (libasyncProfiler.so, for a CPU profile of each run).
# Machines exchange files, private keys included, over plain HTTP, so use it on a private test network only.
set -euo pipefail
step=${1:?step}
shift
site=${SITE:?} ordo=${ORDO:?} work_directory=${WORK_DIRECTORY:?} result_directory=${RESULT_DIRECTORY:?}
read -ra hosts <<<"${HOSTS:?}"
base_port=${BASE_PORT:-5400} generator=${GENERATOR:-$ordo}
url=${URL:-"jdbc:postgresql://127.0.0.1:$((base_port + site))/ordo?sslmode=disable"}
admin_url=http://127.0.0.1:$((base_port + 200 + site))
site_directory=$work_directory/site-$site export_directory=$work_directory/export
export ORDO_PASSWORD=${ORDO_PASSWORD:-benchmark}
mkdir -p "$export_directory" "$result_directory"

# Arguments: a site, a file in its export directory, and the local path. Waits up to 10 minutes for the file.
download_file() {
  local deadline=$((SECONDS + 600))
  until curl --silent --fail --noproxy '*' --create-dirs --output "$3.part" "http://${hosts[$1 - 1]}:$((base_port + 300 + $1))/$2"; do
    ((SECONDS < deadline)) || { echo "timeout while waiting for file=$2 of site=$1" >&2 && return 1; }
    sleep 0.2
  done
  mv "$3.part" "$3"
}

# Copies stdin to the file $1 of the export directory.
export_file() { cat >"$export_directory/$1.part" && mv "$export_directory/$1.part" "$export_directory/$1"; }

is_running() { [[ -f $1 ]] && grep -qs '^State:[^Z]*$' "/proc/$(<"$1")/status"; }

start_file_server() {
  ! is_running "$work_directory/file-server.pid" || return 0
  python3 -m http.server --bind "${LISTEN_ADDRESS:-0.0.0.0}" --directory "$export_directory" $((base_port + 300 + site)) &>/dev/null &
  echo $! >"$work_directory/file-server.pid"
}

# Waits until all sites have reached the barrier named $1, and prints the latest arrival in epoch seconds.
await_barrier() {
  local other_site
  date +%s | export_file "$1.barrier"
  for other_site in $(seq ${#hosts[@]}); do
    download_file "$other_site" "$1.barrier" "$work_directory/barrier" || exit
    cat "$work_directory/barrier"
  done | sort -n | tail -1
}

import_data() {
  local id names=(central north northeast east southeast south west coast-a coast-b) cluster=$work_directory/cluster
  "$(dirname "$0")/import-rail-data.sh" "$1" "$work_directory/backup"
  for id in $(seq ${#hosts[@]}); do
    echo "${names[id - 1]},${hosts[id - 1]},$((base_port + id)),$((base_port + 100 + id)),$((base_port + 200 + id))"
  done >"$work_directory/sites.csv"
  "$ordo" restore --hard-links --sites "$work_directory/sites.csv" --set "client.listen_address=${LISTEN_ADDRESS:-0.0.0.0}" "${@:2}" \
    --output-dir "$cluster" "$work_directory/backup" >/dev/null
  # Only the backup's table files are the same at all sites.
  (cd "$cluster/site-1" && find data -name '*.sst' -links +1) >"$work_directory/table-files"
  cp --archive --link "$cluster/site-1/data" "$export_directory"
  for id in $(seq ${#hosts[@]}); do
    tar --create --directory "$cluster" --exclude-from "$work_directory/table-files" "site-$id" | export_file "site-$id.tar"
  done
  export_file table-files <"$work_directory/table-files"
  rm -rf "$work_directory/backup" "$cluster"
}

copy_site_directory() {
  local file
  download_file 1 table-files "$work_directory/table-files"
  download_file 1 "site-$site.tar" "$work_directory/site.tar"
  tar --extract --directory "$work_directory" --file "$work_directory/site.tar"
  while read -r file; do
    ((site == 1)) || download_file $((site - 1)) "$file" "$export_directory/$file"
    ln "$export_directory/$file" "$site_directory/$file"
  done <"$work_directory/table-files"
  sync --file-system "$site_directory"
  await_barrier copy >/dev/null
  rm -rf "$export_directory/data"
}

start_site() {
  local start_seconds=$SECONDS
  "$ordo" server --config "$site_directory/ordo.conf" >>"$result_directory/server.log" 2>&1 &
  echo $! >"$work_directory/site.pid"
  until curl --silent --fail --output /dev/null "$admin_url/health/ready"; do
    is_running "$work_directory/site.pid" || { tail -5 "$result_directory/server.log" && return 1; }
    sleep 0.2
  done
  echo "ready after $((SECONDS - start_seconds)) s"
}

stop_site() {
  kill "-${1:-TERM}" "$(<"$work_directory/site.pid")"
  while is_running "$work_directory/site.pid"; do sleep 0.1; done
}

control_profiler() {
  [[ -z ${PROFILER:-} ]] ||
    "$(dirname "$ordo")/../runtime/bin/jcmd" "$(<"$work_directory/site.pid")" JVMTI.agent_load "$PROFILER" "\"$1\"" >/dev/null || true
}

# Prints "id group ticks" for the clock, the machine, the site's process and each of its threads. A tick is 10 ms.
sample_ticks() {
  awk '{ printf "clock clock %.0f\n", $1 * 100 }' /proc/uptime
  awk '$1 == "cpu" { print "steal steal", $9; print "idle idle", $5 + $6 }' /proc/stat
  is_running "$work_directory/site.pid" || return 0
  awk '{ print "process-" $1, "site", $14 + $15 }' "/proc/$(<"$work_directory/site.pid")/stat"
  { cat /proc/"$(<"$work_directory/site.pid")"/task/*/stat 2>/dev/null || true; } |
    awk -F '[()]' '{ split($NF, fields, " "); gsub(/[^A-Za-z]|ordo/, "", $2); print $1, $2, fields[12] + fields[13] }'
}

# Prints the cores that each group used between the samples in the files $1 and $2.
print_core_usage() {
  awk 'NR == FNR { before[$1] = $3; next }
    { ticks[$2] += $3 - before[$1] }
    END { for (group in ticks) if (group != "clock") printf "%s %.2f\n", group, ticks[group] / ticks["clock"] }' "$1" "$2" |
    sort -k2 -nr | awk '$2 >= 0.05 || $1 == "steal" || $1 == "idle"' | paste -sd ' '
}

# Prints the site's metrics once a second until the epoch second $1.
sample_metrics() {
  while ((EPOCHSECONDS < $1)); do
    echo "time $EPOCHSECONDS"
    curl --silent --max-time 1 "$admin_url/metrics" || true
    sleep 1
  done
}

run_workload() {
  local label=$1 prefix=$result_directory/$1 start_time generator_pid other_site exit_code=0
  [[ ! -e $export_directory/$label.barrier ]] || { echo "label=$label is already in use" >&2 && return 1; }
  start_time=$(await_barrier "$label")
  start_time=$((start_time + ${CONNECT_SECONDS:-8}))
  mkdir -p "$work_directory/runs/$label"
  "$generator" bench run --url "$url" --site-count ${#hosts[@]} --first-site "$site" --results "$work_directory/runs/$label" \
    --label "$label" --start-at $start_time --warm-up "$2" --duration "$3" "${@:4}" >"$prefix.generator" 2>&1 &
  generator_pid=$!
  echo $((start_time + $2)) >"$prefix.start-time"
  sample_metrics $((start_time + $2)) >"$prefix.metrics"
  sample_ticks >"$work_directory/ticks-before"
  control_profiler start,event=cpu,interval=5ms,threads
  sample_metrics $((start_time + $2 + $3 - 1)) >>"$prefix.metrics"
  sample_ticks >"$work_directory/ticks-after"
  wait $generator_pid || { exit_code=1 && tail -3 "$prefix.generator"; }
  control_profiler "stop,collapsed,threads,file=$prefix.collapsed"
  tar --create --directory "$work_directory/runs" "$label" | export_file "$label.tar"
  echo "$label cores: $(print_core_usage "$work_directory"/ticks-{before,after})" | tee "$prefix.cores"
  xz -1 --force "$prefix.metrics" ${PROFILER:+"$prefix.collapsed"} || true
  ((site == 1)) || return $exit_code
  for other_site in $(seq 2 ${#hosts[@]}); do
    download_file "$other_site" "$label.tar" "$work_directory/run.tar"
    tar --extract --directory "$work_directory/runs" --file "$work_directory/run.tar"
  done
  "$generator" bench report --timeline "$work_directory/runs/$label" >"$prefix.report"
  grep -E '^(all |within)| x ' "$prefix.report" | tr -s ' ' | cut -c1-150 | sed -n 1,6p
  return $exit_code
}

check_rows() {
  "$generator" bench check --url "$url" --results "$work_directory/runs" "$@"
  "$ordo" verify --url "$url"
}

start_file_server
case $step in
  import) import_data "$@" ;;
  copy) copy_site_directory ;;
  start) start_site ;;
  stop) stop_site "$@" ;;
  status) "$ordo" status --config "$site_directory/ordo.conf" ;;
  load-shop) "$generator" bench load-shop --url "$url" "$@" ;;
  run) run_workload "$@" ;;
  check) check_rows "$@" ;;
  *)
    echo "unknown step=$step" >&2
    exit 2
    ;;
esac
