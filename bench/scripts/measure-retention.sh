#!/usr/bin/env bash
# Sells 1,000 times a second at two of three local sites, into partitions of one minute each. The third site creates the next
# partition and drops the one from three minutes ago. Prints the latency of the sales and one site's store size for each minute.
# Usage: measure-retention.sh MINUTE_COUNT [BASE_PORT]. It needs psql and pgbench.
set -euo pipefail
minute_count=$1
base_port=${2:-5440}
ordo=$(cd "$(dirname "$0")/../.." && pwd)/ordo
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; "$ordo" cluster stop --data-dir "$directory/cluster" >/dev/null; rm -rf "$directory"' EXIT
"$ordo" cluster start --data-dir "$directory/cluster" --sites 3 --base-port "$base_port" --set memory.budget=3GB >/dev/null
PGPASSWORD=$(<"$directory/cluster/password")
export PGPASSWORD PGHOST=127.0.0.1 PGUSER=ordo PGDATABASE=ordo PGAPPNAME=retention

run_sql() {
  psql -XAtq -v ON_ERROR_STOP=1 -p $((base_port + 3)) "$@"
}

# Creates the partition of the minute with the number $1 since the epoch.
create_partition() {
  run_sql -c "CREATE TABLE bookings_$1 PARTITION OF bookings FOR VALUES FROM ($1) TO ($(($1 + 1)))"
}

run_sql <<'SQL'
CREATE TABLE seats (id int PRIMARY KEY, sold bigint NOT NULL);
INSERT INTO seats SELECT generate_series(1, 300), 0;
CREATE TABLE bookings (minute int, id bigserial, customer_id int, details text, PRIMARY KEY (minute, id)) PARTITION BY RANGE (minute);
CREATE INDEX ON bookings (customer_id);
SQL
cat >"$directory/sale.sql" <<'SQL'
\set seat random(1, 300)
\set customer random(1, 10000000)
WITH sale AS (UPDATE seats SET sold = sold + 1 WHERE id = :seat RETURNING id)
INSERT INTO bookings (minute, customer_id, details)
SELECT floor(extract(epoch FROM now()) / 60), :customer, md5(random()::text) || md5(random()::text) || md5(random()::text)
FROM sale, generate_series(1, 4);
SQL

first_minute=$(($(date +%s) / 60))
create_partition "$first_minute"
create_partition $((first_minute + 1))
for site in 1 2; do
  PGAPPNAME=sales-$site pgbench -n -M prepared -p $((base_port + site)) -c 100 -j 2 -R 500 -T $((60 * minute_count + 60)) \
    -f "$directory/sale.sql" --log --log-prefix "$directory/sales-$site" >"$directory/summary-$site" 2>&1 &
done
for ((minute = first_minute + 1; minute <= first_minute + minute_count; minute++)); do
  sleep $((60 * minute + 5 - $(date +%s)))
  create_partition $((minute + 1))
  start_millis=$(date +%s%3N)
  run_sql -c "SET client_min_messages = warning" -c "DROP TABLE IF EXISTS bookings_$((minute - 3))"
  echo "minute=$((minute - first_minute)) drop_ms=$(($(date +%s%3N) - start_millis))" \
    "store_mb=$(du -sm "$directory/cluster/site-3/data/store" | cut -f1)" \
    "$(cat "$directory"/sales-* | awk -v minute=$((minute - 1)) 'int($5 / 60) == minute { print $3 }' | sort -n |
      awk '/^[0-9]/ { latency[count++] = $1; next } { failed++ }
        END { printf "sales=%d failed=%d p50_ms=%d p99_ms=%d", count, failed, latency[int(count / 2)] / 1000, latency[int(count * 0.99)] / 1000 }')" \
    "load=$(cut -d' ' -f1 /proc/loadavg)"
done
wait
grep -hE "error|abort|failed|processed" "$directory"/summary-*
