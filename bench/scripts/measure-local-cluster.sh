#!/usr/bin/env bash
# Measures a new local cluster of the checkout in the current directory, and checks its rows afterwards.
# The load generator is that of this script's checkout, so that two builds get the same load. Needs Linux and pgbench.
#   measure-local-cluster.sh cpu     the sites' CPU time for a point read, a rail read, an update and a checkout
#   measure-local-cluster.sh update  the same for an update alone, after a longer warm-up and with more thread groups
#   measure-local-cluster.sh sales   rates, failures and latencies of the workloads that lock or replay
#   measure-local-cluster.sh peak    latencies and CPU time of nine sites at the peak, and with 4,000 checkouts a second
#   measure-local-cluster.sh latency the update latency at the nearest and a farthest of nine sites, without reads
#   measure-local-cluster.sh replay  the same, and the CPU time, for checkouts at high rates
#   measure-local-cluster.sh ids     the CPU time of nine sites for a sale, without and with a request id
# SITE_COUNT, BASE_PORT, SCALE and RATE_PERCENT override the defaults. Further arguments go to `ordo cluster start`.
set -euo pipefail
scenario=${1:?scenario}
shift
generator=$(dirname "$0")/../../ordo
base_port=${BASE_PORT:-5440} scale=${SCALE:-0.1} rate_percent=${RATE_PERCENT:-100}
directory=$(mktemp -d)
data_directory=$directory/cluster
trap 'print_site_errors; ./ordo cluster stop --data-dir "$data_directory" >/dev/null; rm -rf "$directory"' EXIT

run_quietly() { "$@" >"$directory/log" 2>&1 || { tail -5 "$directory/log" && false; }; }

print_site_errors() { grep -h -m1 -A2 -E ' ERROR |fatal error|OutOfMemory' "$data_directory"/site-*.log | cut -c1-240 | head -6 || true; }

run_bench() { "$generator" bench "$1" --data-dir "$data_directory" "${@:2}"; }

start_cluster() {
  run_quietly ./ordo cluster start --data-dir "$data_directory" --base-port "$base_port" --sites "${SITE_COUNT:-$1}" "${@:2}"
}

# Prints "id group ticks" for the clock, the steal, the idle time, each site, its kernel time and each of its threads. A tick is 10 ms.
sample_ticks() {
  local pid_file pid
  awk '{ printf "clock clock %.0f\n", $1 * 100 }' /proc/uptime
  awk '$1 == "cpu" { print "steal steal", $9; print "idle idle", $5 + $6 }' /proc/stat
  for pid_file in "$data_directory"/site-*.pid; do
    read -r pid _ <"$pid_file" || true
    awk '{ print "process-" $1, "sites", $14 + $15; print "kernel-" $1, "kernel", $15 }' "/proc/$pid/stat"
    { cat /proc/"$pid"/task/*/stat 2>/dev/null || true; } |
      awk -F '[()]' '{ split($NF, fields, " "); gsub(/[^A-Za-z]|ordo/, "", $2); print $1, $2, fields[12] + fields[13] }'
  done
}

# Prints the CPU time between the samples `before` and `after`. Arguments: a label, the requests a second.
print_cpu_time() {
  awk -v label="$1" -v rate="$2" -v group_count="$thread_group_count" '
    NR == FNR { before[$1] = $3; next }
    { ticks[$2] += $3 - before[$1]; if ($1 ~ /^[0-9]+$/) thread_ticks += $3 - before[$1] }
    END {
      clock = ticks["clock"]
      # The JVM ends compiler threads whose queue is empty.
      ticks["ended"] = ticks["sites"] - thread_ticks
      printf "%s: %.2f cores, steal %.2f, idle %.1f", label, ticks["sites"] / clock, ticks["steal"] / clock, ticks["idle"] / clock
      delete ticks["clock"]; delete ticks["steal"]; delete ticks["idle"]
      for (rank = 0; rate > 0 && rank < group_count; rank++) {
        largest = ""
        for (group in ticks) if (largest == "" || ticks[group] > ticks[largest]) largest = group
        printf "%s %s %.1f", rank ? "," : "; us a request:", largest, ticks[largest] / clock * 1e6 / rate
        delete ticks[largest]
      }
      print ""
    }' "$directory/before" "$directory/after"
}

# Arguments: a label, a pattern of the report's rows to print, updates a second, reads a second, the warm-up and the
# duration in seconds, and further options of `ordo bench run`.
run_workload() {
  local update_rate=$(($3 * rate_percent / 100)) read_rate=$(($4 * rate_percent / 100)) phase second
  rm -f "$directory/before" "$directory/after"
  # The progress line of a second appears two seconds after that second starts.
  run_bench run --rate $update_rate --read-rate $read_rate --warm-up "$5" --duration "$6" "${@:7}" 2>&1 |
    tee "$directory/report" | while read -r phase second _; do
    case "$phase $second" in
      "warm-up -2") sample_ticks >"$directory/before" ;;
      "measure $(($6 - 3))") sample_ticks >"$directory/after" ;;
    esac
  done || { exit_code=1 && tail -3 "$directory/report"; }
  print_cpu_time "$1" $((update_rate + read_rate))
  awk -v pattern="^ *($2) " '
    $0 ~ pattern {
      print " ", $(NF - 10), $(NF - 8) "/s, refused", $(NF - 7) ", aborts", $(NF - 6) ", failed", $(NF - 5) ", p50", $(NF - 3) ", p99", $(NF - 2)
    }
    /^(warm-up|measure) / && $2 % 3 == 0 { timeline = timeline " " $16 "/" ($19 ? $21 : "none") }
    /^generator/ { print "  generator", $5, "cores, lateness p99", $14 ", queued", $18; print "  p99 of updates/reads, every third second:" timeline }
    /^moves to/ { print "  unconfirmed payments", $NF }
    / x ANOMALY/ || (/ x error/ && !error_count++) { $1 = $1; print " ", substr($0, 1, 90) }' "$directory/report"
}

run_point_reads() {
  printf '\\set id random(1, 300)\nSELECT sold FROM seat_inventory WHERE inventory_id = :id;\n' |
    PGPASSWORD=$(<"$data_directory/password") PGSSLMODE=disable \
      pgbench -h 127.0.0.1 -p $((base_port + 1)) -U ordo -n -M prepared -c 8 -j 4 -T 5 -f - ordo |
    awk '/^tps/ { print $3 }'
}

measure_cpu_time() {
  local read_rate
  run_quietly run_bench load --scale "$scale"
  run_quietly run_bench load-shop --trains 300 --customers 50000
  run_workload update 'all updates' 10000 0 14 10 --first-seat 0
  run_workload read 'all reads' 0 90000 7 7
  run_point_reads >/dev/null
  sample_ticks >"$directory/before"
  read_rate=$(run_point_reads)
  sample_ticks >"$directory/after"
  print_cpu_time "point read" "$read_rate"
  run_workload checkout 'all updates' 2000 0 14 10 --workload checkout
}

measure_sales() {
  run_quietly run_bench load --scale "$scale" --trains 1
  run_quietly run_bench load-shop --trains 600 --customers 50000
  run_workload first-free '[a-z_]*free[a-z_]*' 10000 5000 14 8 --workload first-free --first-seat 0
  run_quietly run_bench escrow
  run_workload "client-rmw with escrow" sell_inventory 10000 5000 5 8 --workload client-rmw --first-seat 100000
  run_workload "checkout function" 'all updates' 4000 5000 10 8 --workload checkout
  run_workload "checkout statements" 'all updates' 4000 5000 5 8 --workload checkout --style statements
  run_workload opening 'all reads|hold_seats|pay_hold|release_holds' 1500 5000 3 20 --workload opening --burst-start 2
}

measure_replay() {
  run_quietly run_bench load --scale 0.02
  run_quietly run_bench load-shop --trains 300 --customers 200000
  run_workload warm-up none 6000 0 6 4 --workload checkout >/dev/null
  run_workload "function 20,000/s" 'all updates' 20000 0 7 6 --workload checkout
  run_workload "function 40,000/s" 'all updates' 40000 0 4 6 --workload checkout
  run_workload "statements 20,000/s" 'all updates' 20000 0 8 6 --workload checkout --style statements
  # A loop from the counter to itself makes the control flow depend on its value, so each conflict needs a full replay.
  sed -n '/^CREATE FUNCTION create_order/,/^END/p' "$(dirname "$0")/../src/main/resources/dev/ordo/bench/shop.sql" |
    sed -e 's/^CREATE/CREATE OR REPLACE/; s/^DECLARE/DECLARE seat int;/' \
      -e 's/price INTO STRICT leg_price;/price, sold INTO STRICT leg_price, seat; FOR i IN seat..seat LOOP NULL; END LOOP;/' |
    PGPASSWORD=$(<"$data_directory/password") psql -q -v ON_ERROR_STOP=1 -h 127.0.0.1 -p $((base_port + 1)) -U ordo
  run_workload "full replay 20,000/s" 'all updates' 20000 0 10 6 --workload checkout
}

exit_code=0
case $scenario in
  cpu)
    thread_group_count=9
    start_cluster 3 "$@"
    measure_cpu_time
    ;;
  update)
    thread_group_count=18
    start_cluster 3 "$@"
    run_quietly run_bench load --scale "$scale"
    run_workload update 'all updates' 10000 0 38 12 --first-seat 0
    ;;
  peak)
    thread_group_count=16
    start_cluster 9 "$@"
    run_quietly run_bench load --scale "$scale"
    run_quietly run_bench load-shop --trains 300 --customers 50000
    run_workload peak 'all updates|all reads' 20000 200000 25 15 --first-seat 0
    run_workload checkout 'all updates' 4000 0 12 8 --workload checkout
    ;;
  latency)
    thread_group_count=12
    start_cluster 9 "$@"
    run_quietly run_bench load --scale "$scale"
    run_workload "20,000/s" 'all updates|site [18] updates' 20000 0 22 8 --first-seat 0
    run_workload "1,000/s" 'all updates|site [18] updates' 1000 0 3 6
    ;;
  ids)
    thread_group_count=7
    start_cluster 9 "$@"
    run_quietly run_bench load --scale "$scale"
    run_workload warm-up none 10000 0 15 4 --workload storm --request-ids >/dev/null
    run_workload warm-up none 20000 0 10 4 --workload storm >/dev/null
    for id_option in --request-ids '' --request-ids ''; do
      run_workload "${id_option:-without ids}" 'all updates' 20000 0 7 9 --workload storm ${id_option:+"$id_option"}
    done
    ;;
  sales)
    thread_group_count=0
    start_cluster 9 "$@"
    measure_sales
    ;;
  replay)
    thread_group_count=11
    start_cluster 3 "$@"
    measure_replay
    ;;
  *)
    echo "unknown scenario=$scenario" >&2
    exit 2
    ;;
esac
run_quietly run_bench check
echo "check passed"
exit $exit_code
