#!/usr/bin/env bash
# Measures each client interface of one server on loopback with pgbench: the server's CPU time for a request at a fixed rate, and
# the rate of 64 clients. Run it in a checkout's root. Needs psql, pgbench and openssl.
#   measure-interfaces.sh ordo PORT
#   measure-interfaces.sh postgres PORT   with initdb and postgres on the PATH; not as root
# SERVER_CORES and CLIENT_CORES are lists for taskset.
set -euo pipefail
system=${1:?ordo or postgres} port=${2:?port}
server_cores=${SERVER_CORES:-0-7} client_cores=${CLIENT_CORES:-8-15}
export ORDO_PASSWORD=measure-interfaces
export PGHOST=127.0.0.1 PGPORT=$port PGUSER=ordo PGDATABASE=ordo PGPASSWORD=$ORDO_PASSWORD PGSSLMODE=disable
directory=$(mktemp -d)
trap '[[ -z ${server_pid:-} ]] || kill "$server_pid"; wait; rm -rf "$directory"' EXIT

start_server() {
  taskset -c "$server_cores" "$@" >"$directory/log" 2>&1 &
  server_pid=$!
  until psql -c 'CREATE TABLE started ()' >/dev/null 2>&1; do
    kill -0 "$server_pid"
    sleep 0.2
  done
}

start_ordo() {
  ./ordo init --output-dir "$directory/cluster" --sites <(echo "a,$PGHOST,$port,$((port + 1)),$((port + 2))") \
    --set memory.budget=16GB --set log.retention=128MB >/dev/null
  start_server ./ordo server --config "$directory/cluster/site-1/ordo.conf"
}

start_postgres() {
  PGDATABASE=postgres
  initdb --username ordo --auth trust --locale C "$directory/data" >/dev/null
  openssl req -x509 -nodes -subj /CN=localhost -keyout "$directory/data/server.key" -out "$directory/data/server.crt" 2>/dev/null
  start_server postgres -D "$directory/data" -k "$directory" -c ssl=on -c shared_buffers=2GB -c max_wal_size=4GB
}

load_tables() {
  psql -q -v ON_ERROR_STOP=1 <<'SQL'
CREATE TABLE category (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE product (id int PRIMARY KEY, category_id int NOT NULL, code uuid, name text, price numeric(10, 2), weight float8,
  stock int, is_active boolean, released date, changed timestamptz, description text);
INSERT INTO category SELECT g, 'category ' || g FROM generate_series(0, 99) g;
INSERT INTO product SELECT g, g % 100, md5(g::text)::uuid, 'product ' || g, g % 9973 / 100.0, g / 7.0, g * 3, g % 2 = 0,
  date '2020-01-01' + g % 1000, now(), repeat(md5(g::text), 3) FROM generate_series(1, 100050) g;
ANALYZE;
SQL
  pgbench -i -q -s 10 >/dev/null 2>&1
}

# Prints the clock, the steal and the CPU time of the server and its children, in ticks of 10 ms.
sample_ticks() {
  awk '{ printf "%.0f ", $1 * 100 }' /proc/uptime
  awk '$1 == "cpu" { printf "%d ", $9 }' /proc/stat
  for pid in "$server_pid" $(pgrep -P "$server_pid"); do cat "/proc/$pid/stat" 2>/dev/null || true; done |
    awk '{ ticks += $14 + $15 + $16 + $17 } END { print ticks }'
}

# Prints the achieved rate. It fails if a client aborts or a transaction fails.
run_pgbench() {
  taskset -c "$client_cores" pgbench -n -c 64 -j 8 --max-tries 100 -f "$directory/script" "$@" |
    awk '/^number of failed/ && $5 > 0 { exit 1 } /^tps/ { printf "%.0f", $3 }'
}

# Arguments: a label, the protocol, the fixed rate. The script is on the standard input.
measure_case() {
  local maximum_rate samples
  cat >"$directory/script"
  run_pgbench -M "$2" -T "${WARM_UP_SECONDS:-4}" >/dev/null
  maximum_rate=$(run_pgbench -M "$2" -T 3)
  run_pgbench -M "$2" -T 4 -R "$3" >"$directory/rate" &
  samples=$(sleep 1 && sample_ticks && sleep 2.5 && sample_ticks)
  kill -0 $! 2>/dev/null || { echo "$1: the load ended before the last sample; use a quieter machine" >&2 && false; }
  wait $!
  paste -s <<<"$samples" | awk -v label="$1" -v rate="$(<"$directory/rate")" -v maximum_rate="$maximum_rate" '{
    printf "%s: %.1f us at %d/s, steal %.2f; 64 clients %d/s\n", label, ($6 - $3) / ($4 - $1) * 1e6 / rate, rate, ($5 - $2) / ($4 - $1), maximum_rate }'
}

# The division fails, and ends the run, if the row is not the expected one.
print_point_read() {
  cat <<'SQL'
\set key random(1, 100000)
SELECT * FROM product WHERE id = :key \gset
\set check 1 / (case when :stock = 3 * :key then 1 else 0 end)
SQL
}

print_pipeline() {
  echo '\startpipeline'
  for _ in {1..20}; do printf '\\set key random(1, 100000)\nSELECT * FROM product WHERE id = :key;\n'; done
  echo '\endpipeline'
}

"start_$system"
load_tables
print_point_read | measure_case simple simple 20000
print_point_read | measure_case extended extended 20000
print_point_read | measure_case prepared prepared 20000
print_point_read | PGSSLMODE=require measure_case "prepared, TLS" prepared 20000
print_pipeline | measure_case "pipeline of 20" prepared 4000
printf '\\set key random(1, 100000)\nSELECT * FROM product WHERE id >= :key ORDER BY id LIMIT 50;\n' | measure_case "50 rows" prepared 5000
pgbench --show-script select-only 2>&1 | sed 's/:scale/10/' | measure_case "pgbench -S" prepared 20000
pgbench --show-script simple-update 2>&1 | sed 's/:scale/10/' | WARM_UP_SECONDS=10 measure_case "pgbench -N" prepared 2000
