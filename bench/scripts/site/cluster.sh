# shellcheck shell=bash
# Part of measure-site.sh: the site's files and its process.

fetch_page() { curl --silent --fail --noproxy '*' --max-time 1 "http://127.0.0.1:$((base_port + 200 + site))/$1"; }

get_site_pid() { cat "$work_directory/site.pid"; }

format_address() { echo "${hosts[$1 - 1]}:$((base_port + $1))"; }

import_backup() {
  "$script_directory/import-rail-data.sh" "$1" "$work_directory/backup"
  mkdir "$export_directory/tables"
  ln "$work_directory"/backup/store/*.sst "$export_directory/tables"
  ls "$export_directory/tables" | export_file table-names
}

copy_table_files() {
  local name
  download_file 1 table-names "$work_directory/table-names"
  while read -r name; do
    ((site == 1)) || download_file $((site - 1)) "tables/$name" "$export_directory/tables/$name"
  done <"$work_directory/table-names"
  sync --file-system "$export_directory"
}

# Exports an archive of each site's directory without the backup's table files, and a list of those.
restore_backup() {
  local id names=(central north northeast east southeast south west coast-a coast-b) cluster=$work_directory/cluster
  for id in $(seq "$site_count"); do
    echo "${names[id - 1]},${hosts[id - 1]},$((base_port + id)),$((base_port + 100 + id)),$((base_port + 200 + id))"
  done >"$work_directory/sites.csv"
  "$ordo" restore --hard-links --sites "$work_directory/sites.csv" --set "client.listen_address=${LISTEN_ADDRESS:-0.0.0.0}" "${@:2}" \
    --output-dir "$cluster" "$work_directory/backup" >/dev/null
  for id in $(seq "$site_count"); do
    # A restore can replace table files with new ones, which belong in the archive.
    join -o 1.2,2.2 <(find "$export_directory/tables" -type f -printf '%i %f\n' | sort) \
      <(cd "$cluster" && find "site-$id" -name '*.sst' -printf '%i %p\n' | sort) | export_file "$1-$id.links"
    tar --create --directory "$cluster" --exclude-from <(cut -d' ' -f2 "$export_directory/$1-$id.links") "site-$id" |
      export_file "$1-$id.tar"
  done
  rm -rf "$cluster"
}

create_cluster() {
  local name path
  stop_site KILL
  rm -rf "$site_directory" "$work_directory/runs" ${LOG_DIRECTORY:+"$LOG_DIRECTORY"}
  await_barrier "$1" >/dev/null
  ((site > 1)) || restore_backup "$@"
  download_file 1 "$1-$site.links" "$work_directory/links"
  download_file 1 "$1-$site.tar" "$work_directory/site.tar"
  tar --extract --directory "$work_directory" --file "$work_directory/site.tar"
  while read -r name path; do ln "$export_directory/tables/$name" "$work_directory/$path"; done <"$work_directory/links"
  sync --file-system "$site_directory"
  start_site
}

start_site() {
  local start_seconds=$SECONDS log=$site_directory/data/log
  if [[ -n ${LOG_DIRECTORY:-} && -d $log && ! -L $log ]]; then
    mv "$log" "$LOG_DIRECTORY"
    ln -s "$LOG_DIRECTORY" "$log"
    sync --file-system "$LOG_DIRECTORY" "$site_directory"
  fi
  # Only a run with faults delays syncs, so other starts omit the library.
  LD_PRELOAD=${FAULTS:+$work_directory/slow-sync.so} SYNC_DELAY_FILE=$work_directory/sync-delay \
    "$ordo" server --config "$site_directory/ordo.conf" >>"$result_directory/server.log" 2>&1 &
  echo $! >"$work_directory/site.pid"
  disown
  until fetch_page health/ready >/dev/null; do
    is_running "$work_directory/site.pid" || { tail -5 "$result_directory/server.log" && return 1; }
    sleep 0.2
  done
  echo "ready after $((SECONDS - start_seconds)) s"
}

stop_site() {
  ! is_running "$work_directory/site.pid" || kill "-${1:-TERM}" "$(get_site_pid)"
  while is_running "$work_directory/site.pid"; do sleep 0.1; done
}
