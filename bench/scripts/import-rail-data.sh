#!/usr/bin/env bash
# Builds a backup with the rail data: import-rail-data.sh SCALE|full BACKUP_DIRECTORY. Needs ORDO_PASSWORD.
set -euo pipefail
scale=${1:?scale}
backup_directory=${2:?backup directory}
ordo=${ORDO:-$(dirname "${BASH_SOURCE[0]}")/../../ordo}

generate() { ORDO_JAVA_OPTIONS=-Xmx1g "$ordo" bench generate --scale "$scale" "$1"; }

"$ordo" --version # Builds once, before the generators start in parallel.
"$ordo" import --schema <(generate schema) --output-dir "$backup_directory" \
  bench_data_set=<(generate bench_data_set) seat_inventory=<(generate seat_inventory) \
  vehicles=<(generate vehicles) seats=<(generate seats) bookings=<(generate bookings)
