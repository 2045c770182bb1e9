#!/usr/bin/env bash
# Starts one site of a MariaDB Galera cluster in which every site accepts updates. Run it as an unprivileged
# user on every host, on the first one first.
# It creates the database `bench` and the user `bench` without a password, so use it on a private test network only.
set -euo pipefail
usage="usage: galera.sh PREFIX DATA_DIRECTORY SITE_NUMBER HOST..."
base=${1:?$usage}/mariadb/usr
data_directory=${2:?$usage}
site=${3:?$usage}
hosts=("${@:4}")
export LD_LIBRARY_PATH=$base/lib/x86_64-linux-gnu PATH=$base/bin:$base/sbin:$PATH

mkdir -p "$data_directory"
options=$data_directory/my.cnf
cat >"$options" <<EOF
[client]
socket = $data_directory/socket
[mariadbd]
user = $(whoami)
basedir = $base
datadir = $data_directory/data
socket = $data_directory/socket
log_error = $data_directory/server.log
skip_name_resolve
max_connections = 4000
max_prepared_stmt_count = 1000000
table_open_cache = 8000
transaction_isolation = READ-COMMITTED
binlog_format = ROW
log_bin_trust_function_creators = ON
innodb_autoinc_lock_mode = 2
innodb_buffer_pool_size = 6G
innodb_log_file_size = 512M
innodb_flush_log_at_trx_commit = 1
wsrep_on = ON
wsrep_provider = $base/lib/galera/libgalera_smm.so
wsrep_cluster_address = gcomm://$(IFS=,; echo "${hosts[*]}")
wsrep_node_address = ${hosts[site - 1]}
wsrep_slave_threads = 48
wsrep_provider_options = "evs.send_window=2048;evs.user_send_window=2048;gcs.fc_limit=2048;gcs.fc_factor=0.9;gcs.fc_single_primary=yes;gcs.max_packet_size=1048576;gcache.size=1G;evs.suspect_timeout=PT30S;evs.inactive_timeout=PT1M;evs.install_timeout=PT1M"
wsrep_sst_method = rsync
EOF
mariadb-install-db --defaults-file="$options" --basedir="$base" --skip-test-db >/dev/null
mariadbd --defaults-file="$options" --bootstrap --wsrep-on=OFF <<EOF
FLUSH PRIVILEGES;
CREATE DATABASE bench;
CREATE USER bench;
GRANT ALL ON bench.* TO bench;
EOF

start_options=()
((site > 1)) || start_options=(--wsrep-new-cluster)
mariadbd --defaults-file="$options" "${start_options[@]}" >>"$data_directory/server.log" 2>&1 &
for _ in $(seq 300); do
  if mariadb --defaults-file="$options" --execute "SHOW STATUS LIKE 'wsrep_ready'" 2>/dev/null | grep --quiet ON; then
    exit
  fi
  sleep 1
done
echo "galera.sh: the site is not ready after 300 s; see $data_directory/server.log" >&2
exit 1
