# shellcheck shell=bash
# Part of measure-site.sh: samples of the CPU time and the metrics.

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

# Prints the site's metrics once a second, until it is killed.
sample_metrics() {
  while :; do
    echo "time $EPOCHSECONDS"
    fetch_page metrics || true
    sleep 1
  done
}
