# shellcheck shell=bash
# Part of measure-site.sh: loads, their reports and their checks.

# Prints the documented URL, with this site and FAILOVER_SITES.
format_failover_url() {
  local id
  echo "jdbc:postgresql://$(for id in $site $FAILOVER_SITES; do format_address "$id"; done | paste -sd,)/ordo?$(
    sed -n 's/^jdbc:postgresql:.*?\(.*\)&ApplicationName.*/\1/p' "$script_directory/../../docs/guides/failover.md" |
      sed "s|ca.crt|$site_directory/tls/ca.crt|"
  )"
}

# Arguments: the label, the epoch second of the measured period's start, its duration, and the generator's process id.
observe_measured_period() {
  local sampler_pid
  sample_metrics >"$result_directory/$1.metrics" &
  sampler_pid=$!
  sleep_until $(($2 - 1))
  sample_ticks >"$work_directory/ticks-before"
  control_profiler start,event=cpu,interval=5ms,threads
  [[ -z ${FAULTS:-} ]] || inject_faults "$1" "$2" >/dev/null
  if [[ -n ${FAULTS:-} && -z ${HISTORY:-} ]]; then
    sleep_until $(($(await_barrier "$1-end") + 5))
  else
    sleep_until $(($2 + $3 - 1))
  fi
  sample_ticks >"$work_directory/ticks-after"
  ((EPOCHSECONDS >= $2 + $3 - 1)) || kill "$4"
  kill $sampler_pid
  control_profiler "stop,collapsed,threads,file=$result_directory/$1.collapsed"
  echo "$(print_core_usage "$work_directory"/ticks-{before,after}) free-gb $(df -BG --output=avail "$work_directory" | tr -dc 0-9)" \
    >"$summary_directory/cores-$site.txt"
}

run_workload() {
  local label=$1 start_time generator_pid recorder_pid='' url_options=(--url "$url") directory=$work_directory/runs/$1
  summary_directory=$work_directory/summaries/$label
  [[ ! -e $export_directory/$label.barrier ]] || { echo "label=$label is already in use" >&2 && return 1; }
  mkdir -p "$directory" "$summary_directory" "$work_directory/histories/$label"
  [[ -z ${HISTORY:-} ]] || ((site > 1)) || "$generator" history init --url "$url" --results "$work_directory/histories/$label" >/dev/null
  [[ -z ${FAILOVER_SITES:-} ]] || url_options=(--url "$(format_failover_url)" --read-url "$url")
  start_time=$(await_barrier "$label")
  start_time=$((start_time + ${CONNECT_SECONDS:-6}))
  "$generator" bench run "${url_options[@]}" --site-count "$site_count" --first-site "$site" --results "$directory" \
    --label "$label" --start-at $start_time --warm-up "$2" --duration "$3" "${@:4}" >"$summary_directory/region-$site.log" 2>&1 &
  generator_pid=$!
  if [[ -n ${HISTORY:-} ]]; then
    "$generator" history record --url "$url" --first-site "$site" --roaming-clients 0 --results "$work_directory/histories/$label" \
      --duration $((start_time + $2 + $3 - EPOCHSECONDS - 2)) >"$summary_directory/recorder-$site.txt" 2>&1 &
    recorder_pid=$!
  fi
  observe_measured_period "$label" $((start_time + $2)) "$3" $generator_pid
  wait $generator_pid $recorder_pid || true # The report shows a missing result, and each wrong answer.
  [[ -z ${FAULTS:-} ]] || "$generator" bench report --timeline "$directory" >>"$summary_directory/region-$site.log" || true
  tar --create --directory "$work_directory" {runs,summaries,histories}/"$label" | export_file "$label.tar"
  xz -1 --force "$result_directory/$label.metrics" ${PROFILER:+"$result_directory/$label.collapsed"} || true
  ((site > 1)) || report_run "$label"
}

report_run() {
  local other_site
  for other_site in $(seq 2 "$site_count"); do
    download_file "$other_site" "$1.tar" "$work_directory/run.tar"
    tar --extract --directory "$work_directory" --file "$work_directory/run.tar"
  done
  "$generator" bench report --timeline "$work_directory/runs/$1" >"$summary_directory/report.txt" || true
  [[ -z ${FAULTS:-} ]] || sort -k3 -n "$summary_directory"/faults-*.txt >"$summary_directory/faults.txt"
  cp -r "$summary_directory" "$result_directory"
  "$script_directory/site/summarize-run.py" "$summary_directory"
  [[ -z ${FAULTS:-} ]] || "$script_directory/report-faults.py" "$summary_directory" | tail -n +2
}

check_rows() {
  local verify_pid exit_code=0
  "$ordo" verify --url "$url" >"$result_directory/verify.txt" 2>&1 &
  verify_pid=$!
  "$generator" bench check --url "$url" --results "$work_directory/runs" "$@" 2>&1 | tee -a "$result_directory/check.txt" | tail -20 || exit_code=1
  wait $verify_pid || exit_code=1
  tail -12 "$result_directory/verify.txt"
  return $exit_code
}

check_history() {
  local id url_options=() directory=$work_directory/histories/$1
  for id in $(seq "$site_count"); do url_options+=(--url "jdbc:postgresql://$(format_address "$id")/ordo?sslmode=require"); done
  cat "$work_directory/summaries/$1"/faults-*.jsonl >"$directory/faults-v1.jsonl" || true
  "$generator" history check "${url_options[@]}" --results "$directory" --clock-skew "${CLOCK_SKEW_MS:-50}" 2>&1 |
    tee "$result_directory/$1.history" | cut -c1-200 | tail -25
}
