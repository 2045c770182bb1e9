#!/usr/bin/env bash
# Measures a site whose data far exceeds its memory, from a checkout's root. Site 3 of three runs in a memory cgroup and
# serves a ninth of the rail peak. The other sites add updates up to 20,000 a second. Needs ORDO_PASSWORD and pg_isready.
#   measure-memory-limit.sh BASE_PORT BACKUP BACKUP_COPY CGROUP SITE_CORES OTHER_CORES
# BACKUP comes from import-rail-data.sh. Site 3 reads the files of BACKUP_COPY, so that it shares no cached page.
# CGROUP is the directory of an empty cgroup with the limit. The cores are lists for taskset.
set -euo pipefail
port=${1:?base port} backup=${2:?backup} backup_copy=${3:?copy} cgroup=${4:?cgroup} site_cores=${5:?cores} other_cores=${6:?cores}
directory=$(mktemp -d -p "$(dirname "$backup_copy")")
cluster=$directory/cluster
trap './ordo cluster stop --data-dir "$cluster" >/dev/null; wait; rm -rf "$directory"' EXIT

taskset -c "$other_cores" ./ordo cluster start --data-dir "$cluster" --sites 3 --wan none --base-port "$port" \
  --restore "$backup" --set memory.budget=16GB --set log.retention=256MB >/dev/null
./ordo cluster kill --data-dir "$cluster" 3
find "$backup_copy" -name '*.sst' -size +1M -exec ln -f -t "$cluster/site-3/data/store" {} +
find "$backup_copy" -name '*.sst' -exec dd if={} iflag=nocache count=0 status=none \;
sed -i '/^memory.budget/d; /^cpu.count/d' "$cluster/site-3/ordo.conf"
(
  echo $BASHPID >"$cgroup/cgroup.procs"
  exec taskset -c "$site_cores" ./ordo cluster restart --data-dir "$cluster" 3
)
until pg_isready -q -h 127.0.0.1 -p $((port + 3)); do sleep 0.5; done
site_pid=$(head -1 "$cgroup/cgroup.procs")

format_url() { echo "jdbc:postgresql://127.0.0.1:$((port + $1))/ordo?sslmode=disable"; }

run_load() {
  taskset -c "$other_cores" ./ordo bench run --site-count 3 --results "$directory/results-$1" --warm-up 35 --duration 20 "${@:2}" \
    >"$directory/$1.log" 2>&1 || tail -5 "$directory/$1.log" >&2
}

# Prints each thread's CPU nanoseconds, and the host's steal, by name.
read_cpu_nanos() {
  local task
  for task in /proc/"$site_pid"/task/*; do
    { read -r name <"$task/comm" && read -r nanos _ <"$task/schedstat"; } 2>/dev/null && echo "${name//[ #0-9]/} $nanos"
  done
  awk '/^cpu / { printf "steal %.0f\n", $9 * 1e7 }' /proc/stat
}

run_load others --url "$(format_url 1)" --url "$(format_url 2)" --rate 26667 --read-rate 0 &
run_load site --url "$(format_url 3)" --first-site 3 --rate 6666 --read-rate 66666 &
sleep 40
read_cpu_nanos >"$directory/cpu"
sleep 15
read_cpu_nanos | awk 'NR == FNR { nanos[$1] -= $2; next } { nanos[$1] += $2 }
  END { for (name in nanos) if (nanos[name] > 1e8 || name == "steal") printf "%s %.2f, ", name, nanos[name] / 15e9; print "in cores" }' "$directory/cpu" -
wait
grep -E '^ +requests/s|^all ' "$directory/site.log"
grep '^all updates' "$directory/others.log"
