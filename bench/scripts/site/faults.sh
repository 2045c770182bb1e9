# shellcheck shell=bash
# Part of measure-site.sh: faults. FAULTS lists words SECOND:FAULT:SITE[:SECONDS], in the order of the measured period's seconds.
# SITE is an id, "sequencer" or "all". The run ends 5 s after the last fault's recovery, unless it records a history.
#   observe      only reports the period, for a baseline or for a fault that something else injects
#   slow-sync    each fsync takes 2 s, at a site that an earlier fault has restarted
#   slow-cpu     the site gets half a core
#   pause, kill  SIGSTOP or SIGKILL; the site resumes or starts after SECONDS
#   kill-in-view-change  kills the sequencer, and SITE once that has entered the next view
#   restart      SIGTERM and a start; with "all", one site after the other
#   replace      the site starts with an empty disk
#   halt         stops and kills the site for good, before a power loss
#   return       ends the sessions of other regions' clients, as a pool's maximum lifetime would later

is_sequencer() { [[ $(fetch_page status) =~ \"sequencer_id\":\ *$site, ]]; }

sleep_until() { sleep "$(awk -v time="$1" -v now="$EPOCHREALTIME" 'BEGIN { printf "%.3f", (time > now ? time - now : 0) }')"; }

limit_cpu() {
  local core_list spinner_pid
  core_list=$(awk '/^Cpus_allowed_list/ { print $2 }' "/proc/$(get_site_pid)/status")
  # A thread can end while taskset iterates.
  until taskset -apc "${core_list##*[-,]}" "$(get_site_pid)" &>/dev/null; do :; done
  taskset -c "${core_list##*[-,]}" nice -n -10 sh -c 'while :; do :; done' &
  spinner_pid=$!
  sleep "$1"
  kill $spinner_pid
  until taskset -apc "$core_list" "$(get_site_pid)" &>/dev/null; do :; done
}

# Arguments: the fault and its duration in seconds.
inject_fault() {
  case $1 in
    observe) sleep "$2" ;;
    slow-sync)
      grep -q slow-sync.so "/proc/$(get_site_pid)/maps" || { echo "site=$site runs without slow-sync.so" >&2 && return 1; }
      echo "$(get_site_pid) 2000" >"$work_directory/sync-delay"
      sleep "$2"
      rm "$work_directory/sync-delay"
      ;;
    slow-cpu) limit_cpu "$2" ;;
    pause) kill -STOP "$(get_site_pid)" && sleep "$2" && kill -CONT "$(get_site_pid)" ;;
    kill | kill-in-view-change) stop_site KILL && sleep "$2" ;;
    restart) stop_site && start_site ;;
    replace) stop_site KILL && rm -rf "$site_directory/data" ${LOG_DIRECTORY:+"$LOG_DIRECTORY"} && start_site ;;
    halt) kill -STOP "$(get_site_pid)" && sleep 1 && stop_site KILL && sleep "$2" ;;
    return)
      PGPASSWORD=$ORDO_PASSWORD psql -qAt -h 127.0.0.1 -p $((base_port + site)) -U ordo -o /dev/null -c "SELECT pg_terminate_backend(pid), pg_sleep(0.002)
        FROM pg_stat_activity WHERE application_name LIKE 'bench-%' AND application_name <> 'bench-$site'" ordo 2>/dev/null || true
      ;;
    *) echo "unknown fault=$1" >&2 && false ;;
  esac
}

recover_site() {
  is_running "$work_directory/site.pid" || start_site
  until fetch_page health/ready >/dev/null; do sleep 0.2; done
  sleep 1
}

# Runs a command, and adds its period to faults.txt for report-faults.py. Arguments: a name, the command.
record_period() {
  local start_epoch_seconds=$EPOCHREALTIME
  "${@:2}"
  echo "$1:$site $site $start_epoch_seconds $EPOCHREALTIME" >>"$summary_directory/faults-$site.txt"
}

# Arguments: the run's label, and the epoch second at which its measured period starts.
inject_faults() {
  local word second fault target duration name start_epoch_seconds
  gcc -shared -fPIC -o "$work_directory/slow-sync.new" "$script_directory/slow-sync.c"
  mv "$work_directory"/slow-sync.{new,so}
  for word in $FAULTS; do
    IFS=: read -r second fault target duration <<<"$word"
    sleep_until $(($2 + second - 1))
    name=$fault
    if is_sequencer; then name="*$fault"; fi
    [[ $target == "$site" || $target == all || $fault == kill-in-view-change || ($target == sequencer && $name == \**) ]] || continue
    [[ $fault == kill-in-view-change ]] || sleep_until $(($2 + second))
    start_epoch_seconds=$EPOCHREALTIME
    case $fault:$target in
      return:*) inject_fault return && continue ;;
      restart:all) ((site == 1)) || download_file $((site - 1)) "$1-$second.restarted" "$work_directory/barrier" ;;
      kill-in-view-change:*)
        "$script_directory/site/kill-in-view-change.py" $((base_port + 200 + site)) "$(get_site_pid)" "$target" $(($2 + second)) \
          >"$summary_directory/view-change-$site.txt" || continue
        start_epoch_seconds=$EPOCHREALTIME
        ;;
    esac
    record_period "$name" inject_fault "$fault" "${duration:-5}"
    case $fault in
      kill* | pause | slow-cpu) record_period recovery recover_site ;;
      restart) sleep 2 && export_file "$1-$second.restarted" </dev/null ;;
    esac
    [[ $fault == observe ]] || printf '{"name": "%s", "effect": "UNAVAILABLE", "sites": [%d], "startMicros": %s, "endMicros": %s}\n' \
      "$fault" "$site" $((${start_epoch_seconds/./} - 100000)) "${EPOCHREALTIME/./}" >>"$summary_directory/faults-$site.jsonl"
  done
}
