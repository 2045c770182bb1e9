# shellcheck shell=bash
# Part of measure-site.sh: the exchange of files between the machines, and barriers.

# Arguments: a site, a file in its export directory, and the local path. Waits up to 10 minutes for the file.
download_file() {
  local deadline=$((SECONDS + 600))
  until curl --silent --fail --noproxy '*' --create-dirs --output "$3.part" "http://${hosts[$1 - 1]}:$((base_port + 300 + $1))/$2"; do
    ((SECONDS < deadline)) || { echo "timeout while waiting for file=$2 of site=$1" >&2 && return 1; }
    sleep 0.2
  done
  mv "$3.part" "$3"
}

# Copies stdin to the file $1 of the export directory.
export_file() { cat >"$export_directory/$1.part" && mv "$export_directory/$1.part" "$export_directory/$1"; }

# The main thread of a killed process is a zombie while other threads still hold its ports.
is_running() { [[ -f $1 ]] && grep -qsE '^State:[^Z]*$|^Threads:\s*([2-9]|[0-9]{2,})$' "/proc/$(<"$1")/status"; }

start_file_server() {
  ! is_running "$work_directory/file-server.pid" || return 0
  python3 -m http.server --bind "${LISTEN_ADDRESS:-0.0.0.0}" --directory "$export_directory" $((base_port + 300 + site)) &>/dev/null &
  echo $! >"$work_directory/file-server.pid"
}

# Waits until all sites have reached the barrier named $1, and prints the latest arrival in epoch seconds.
await_barrier() {
  local other_site
  date +%s | export_file "$1.barrier"
  for other_site in $(seq ${#hosts[@]}); do
    download_file "$other_site" "$1.barrier" "$work_directory/barrier" || exit
    cat "$work_directory/barrier"
  done | sort -n | tail -1
}
