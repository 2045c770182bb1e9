#!/usr/bin/env bash
# Measures one site on 8 cores under its share of a multiple of the rail peak, from a checkout's root. It takes a ninth of
# the reads and updates, and applies all updates. Its generator has 3 cores, and two other sites share the rest with theirs.
#   measure-site-capacity.sh MULTIPLE...
# SITE_CORES, CLIENT_CORES, OTHER_CORES, BASE_PORT and SCALE override the defaults. Each run warms up for 12 s and measures 10 s.
set -euo pipefail
site_cores=${SITE_CORES:-0-7} client_cores=${CLIENT_CORES:-8-10} other_cores=${OTHER_CORES:-11-$(($(nproc) - 1))} port=${BASE_PORT:-5440}
generator=$(dirname "$0")/../../ordo
directory=$(mktemp -d)
cluster=$directory/cluster
trap './ordo cluster stop --data-dir "$cluster" >/dev/null; rm -rf "$directory"' EXIT

taskset -c "$other_cores" ./ordo cluster start --data-dir "$cluster" --sites 3 --base-port "$port" \
  --set memory.budget=32GB --set cpu.count=8 >/dev/null
"$generator" bench load --data-dir "$cluster" --scale "${SCALE:-1}" 2>&1 | tail -1
read -r site_pid _ <"$cluster/site-3.pid" || true
taskset -a -p -c "$site_cores" "$site_pid" >/dev/null
ORDO_PASSWORD=$(<"$cluster/password")
export ORDO_PASSWORD

format_url() { echo "--url=jdbc:postgresql://127.0.0.1:$((port + $1))/ordo?sslmode=disable"; }

# Arguments: a name, the cores, and further options of `ordo bench run`.
run_load() {
  taskset -c "$2" "$generator" bench run --results "$cluster/bench-results" --label "$1" --site-count 9 \
    --rate $((20000 * multiple)) --first-seat "$first_seat" --start-at "$start_seconds" --warm-up 12 --duration 10 "${@:3}" \
    >"$directory/$1.log" 2>&1 || tail -2 "$directory/$1.log"
}

# Prints each of the site's threads' CPU nanoseconds by name, and the host's steal.
read_cpu_nanos() {
  local task
  for task in /proc/"$site_pid"/task/*; do
    { read -r name <"$task/comm" && read -r nanos _ <"$task/schedstat"; } 2>/dev/null && echo "${name//[ #0-9]/} $nanos"
  done
  awk '/^cpu / { printf "steal %.0f\n", $9 * 1e7 }' /proc/stat
}

first_seat=0
for multiple in "$@"; do
  start_seconds=$((EPOCHSECONDS + 8))
  other_urls=()
  for site_id in 1 2 1 2 1 2 1 2; do other_urls+=("$(format_url $site_id)"); done
  run_load others "$other_cores" "${other_urls[@]}" --first-site 2 --read-rate 0 &
  run_load site "$client_cores" "$(format_url 3)" --read-rate $((200000 * multiple)) --read-pipeline 1 &
  sleep $((start_seconds + 13 - EPOCHSECONDS))
  read_cpu_nanos >"$directory/cpu"
  sleep 8
  read_cpu_nanos | awk -v label="$multiple x" 'NR == FNR { nanos[$1] -= $2; next } { nanos[$1] += $2 }
    END {
      for (name in nanos) {
        total += name == "steal" ? 0 : nanos[name]
        if (nanos[name] > 8e8 || name == "steal") text = text sprintf(", %s %.2f", name, nanos[name] / 8e9)
      }
      gsub(/ordo-/, "", text)
      printf "%s: %.2f cores%s\n", label, total / 8e9, text
    }' "$directory/cpu" -
  wait
  awk '/^all / && $3 > 0 { printf "  %s %s: %s of %s/s, failed %s, p50 %s, p99 %s\n", FILENAME ~ /site.log$/ ? "own" : "other", $2, $4, $3, $7, $9, $10 }' \
    "$directory/site.log" "$directory/others.log"
  first_seat=$((first_seat + 230000 * multiple))
done
"$generator" bench check --data-dir "$cluster" 2>&1 | tail -1
