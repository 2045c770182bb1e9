#!/usr/bin/env bash
# Measures one server on loopback, from a checkout's root. Needs psql and pgbench.
#   one-site.sh rail PORT CACHE BACKUP JOB  a ninth of the rail peak on a backup from import-rail-data.sh, alone and
#                                           beside a job: reports, purge, index or verify-backup
#   one-site.sh keys PORT CACHE             the server's CPU time for a read, by key type, row size and distribution
#   one-site.sh keys-postgres PORT CACHE    the same on PostgreSQL, with initdb and postgres on the PATH; not as root
set -euo pipefail
scenario=${1:?scenario} port=${2:?port} cache=${3:?cache size}
export PGHOST=127.0.0.1 PGPORT=$port PGUSER=ordo PGDATABASE=ordo PGPASSWORD=${ORDO_PASSWORD:?}
url="jdbc:postgresql://$PGHOST:$port/ordo?sslmode=disable"
directory=$(mktemp -d)
trap 'kill "${server_pid:-}"; wait; rm -rf "$directory"' EXIT

start_server() {
  "$@" >"$directory/log" 2>&1 &
  server_pid=$!
  until psql -c 'SELECT 1' >/dev/null 2>&1; do
    kill -0 "$server_pid"
    sleep 0.2
  done
}

start_ordo() {
  ./ordo "$@" --output-dir "$directory/cluster" --sites <(echo "a,$PGHOST,$port,$((port + 1)),$((port + 2))") \
    --set memory.budget=16GB --set memory.block_cache="$cache" --set log.retention=128MB >/dev/null
  start_server ./ordo server --config "$directory/cluster/site-1/ordo.conf"
}

# Includes the children that have ended.
read_cpu_micros() { awk '{ printf "%.0f", ($14 + $15 + $16 + $17) * 10000 }' "/proc/$server_pid/stat"; }

run_rail() {
  ./ordo bench run --url "$url" --results "$directory/results" \
    --rate 2222 --read-rate 22222 --warm-up "$2" --duration 15 >"$directory/run" 2>&1 &
  sleep $(($2 + 4))
  local start_micros centicores
  start_micros=$(read_cpu_micros)
  sleep 10
  centicores=$((($(read_cpu_micros) - start_micros) / 100000))
  wait $!
  awk -v label="$1" -v centicores=$centicores '/^all / { text = text ", " $2 " p99 " $(NF - 2) " ms" }
    END { print label ": " centicores / 100 " cores" text }' "$directory/run"
}

# Arguments: the table, its key as a function of id, its row count, a pgbench function for id, the read count.
run_reads() {
  local start_micros
  start_micros=$(read_cpu_micros)
  printf '\\set id %s\nSELECT body FROM %s WHERE k = %s;\n' "${4/N/$3}" "$1" "${2/ID/:id}" |
    PGSSLMODE=disable pgbench -n -M prepared -c 8 -j 2 -t $(($5 / 8)) -f - >/dev/null
  sleep 0.1
  echo "$1 ${4%%(*}: $((($(read_cpu_micros) - start_micros) * 1000 / $5)) ns a read"
}

run_key_shapes() {
  local tables=(uuid_keys text_keys wide_rows) types=(uuid text integer) row_counts=(1000000 1000000 100000)
  local keys=("md5(ID::text)::uuid" "'customer/' || md5(ID::text)" "ID") hash_counts=(4 4 48) index first body
  for index in 0 1 2; do
    body=$(seq -s ' || ' -f "md5(g || '/%g')" "${hash_counts[index]}")
    psql -qc "CREATE TABLE ${tables[index]} (k ${types[index]} PRIMARY KEY, body text)"
    for first in $(seq 1 5000 "${row_counts[index]}"); do
      echo "INSERT INTO ${tables[index]} SELECT ${keys[index]/ID/g}, $body FROM generate_series($first, $first + 4999) g;"
    done | psql -q -v ON_ERROR_STOP=1
  done
  for index in 0 1 2; do
    psql -c "SELECT count(*) FROM ${tables[index]}" >/dev/null
    run_reads "${tables[index]}" "${keys[index]}" "${row_counts[index]}" 'random(1, N)' 200000 >/dev/null
  done
  for index in 0 1 2; do
    for distribution in 'random(1, N)' 'random_zipfian(1, N, 1.01)'; do
      run_reads "${tables[index]}" "${keys[index]}" "${row_counts[index]}" "$distribution" 200000
    done
  done
}

run_job() {
  local end_seconds=$((SECONDS + 20)) count=0
  while ((SECONDS < end_seconds)); do
    count=$((count + 1))
    case $1 in
      reports)
        echo 'SELECT trip_id % 100, count(*), max(details) FROM bookings WHERE booking_id < 100000 GROUP BY 1' |
          pgbench -n -c 40 -T 20 -f - | grep ^tps
        ;;
      purge) psql -qc "DELETE FROM bookings WHERE booking_id BETWEEN $count * 2000 AND $count * 2000 + 1999" ;;
      index) psql -qc 'CREATE INDEX CONCURRENTLY ON bookings (trip_id)' ;;
      verify-backup) ./ordo verify --url "$url" >/dev/null && ./ordo backup --url "$url" "copy-$count" >/dev/null ;;
    esac
  done
  echo "$1: $count times"
}

case $scenario in
  rail)
    start_ordo restore "${4:?backup directory}"
    run_rail alone 20
    run_job "${5:?job}" &
    run_rail "beside $5" 5
    sleep 3 # Lets a short job print its count.
    ;;
  keys)
    start_ordo init
    run_key_shapes
    ;;
  keys-postgres)
    PGDATABASE=postgres
    initdb --username ordo --auth trust --locale C "$directory/data" >/dev/null
    start_server postgres -D "$directory/data" -k "$directory" -c shared_buffers="$cache" -c autovacuum=off -c max_wal_size=4GB
    run_key_shapes
    ;;
  *)
    echo "unknown scenario=$scenario" >&2
    exit 2
    ;;
esac
