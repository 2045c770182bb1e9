#!/usr/bin/env bash
# Starts one site of a PostgreSQL cluster with quorum replication: the first host is the primary, and a commit waits
# until a majority has flushed it. Run it as an unprivileged user on every host, on the first one first.
# Reserve huge pages first (sysctl vm.nr_hugepages=4000): without them, thousands of backends spend their time on
# page faults.
# It trusts every client, so use it on a private test network only.
set -euo pipefail
usage="usage: postgresql.sh PREFIX DATA_DIRECTORY SITE_NUMBER HOST..."
bin=${1:?$usage}/postgresql/bin
data_directory=${2:?$usage}
site=${3:?$usage}
hosts=("${@:4}")

if ((site == 1)); then
  "$bin/initdb" --auth trust --username bench --no-locale --encoding UTF8 --pgdata "$data_directory" >/dev/null
  echo $'host all all all trust\nhost replication all all trust' >>"$data_directory/pg_hba.conf"
  cat >>"$data_directory/postgresql.conf" <<EOF
listen_addresses = '*'
unix_socket_directories = ''
max_connections = 8000
max_wal_senders = 32
shared_buffers = 6GB
huge_pages = on
max_wal_size = 8GB
wal_keep_size = 2GB
checkpoint_timeout = 30min
wal_buffers = 64MB
wal_compression = lz4
commit_delay = 2000
deadlock_timeout = 200ms
hot_standby_feedback = on
synchronous_standby_names = 'ANY $((${#hosts[@]} / 2)) (*)'
EOF
else
  "$bin/pg_basebackup" --host "${hosts[0]}" --username bench --pgdata "$data_directory" --write-recovery-conf --checkpoint fast \
    --compress server-lz4
fi
"$bin/pg_ctl" --pgdata "$data_directory" --log "$data_directory/server.log" --wait start
