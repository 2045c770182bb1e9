#!/usr/bin/env bash
# One machine's part of a measurement on separate machines: measure-site.sh STEP [ARGUMENTS].
# Run each step on all machines at about the same time. The steps with "*" do nothing except at site 1.
#   import SCALE|full *  builds a backup with the rail data
#   copy                 passes the backup's table files along the chain of sites
#   create LABEL [OPTIONS OF `ordo restore`]  replaces the cluster with a new one from the backup, and starts it
#   drop-backup          frees the backup's files, after which `create` fails
#   start, stop [SIGNAL], status  control this site's process; `start` returns once the site is ready
#   load-shop [OPTIONS] *  adds the tables of `checkout` and `opening`
#   run LABEL WARM_UP_SECONDS DURATION_SECONDS [OPTIONS OF `ordo bench run`]  runs a load; site 1 prints the figures
#   check [OPTIONS] *    checks site 1's rows against all runs, and compares the rows of all sites
#   check-history LABEL *  checks what `run` recorded
# Required: SITE (from 1), HOSTS (all of them, separated by spaces), ORDO (bin/ordo of an unpacked archive),
# WORK_DIRECTORY and RESULT_DIRECTORY. Optional:
#   BASE_PORT, LISTEN_ADDRESS
#   GENERATOR, URL another bin/ordo, and another database, for the load
#   LOG_DIRECTORY  receives the site's log at its next start, for a test of power loss on another file system
#   PROFILER       libasyncProfiler.so, for a CPU profile of each run
#   FAULTS         the faults of a run; see site/faults.sh
#   FAILOVER_SITES ids of further sites, with which updates use the URL of docs/guides/failover.md; reads stay at their site
#   HISTORY=1      a run also records a history for `check-history`
# Set the delays between the machines before the sites start.
# Machines exchange files, private keys included, over plain HTTP, so use it on a private test network only.
set -euo pipefail
step=${1:?step}
shift
site=${SITE:?} ordo=${ORDO:?} work_directory=${WORK_DIRECTORY:?} result_directory=${RESULT_DIRECTORY:?}
read -ra hosts <<<"${HOSTS:?}"
site_count=${#hosts[@]} base_port=${BASE_PORT:-5400} generator=${GENERATOR:-$ordo} script_directory=$(dirname "$0")
url=${URL:-"jdbc:postgresql://127.0.0.1:$((base_port + site))/ordo?sslmode=disable"}
site_directory=$work_directory/site-$site export_directory=$work_directory/export
export ORDO_PASSWORD=${ORDO_PASSWORD:-benchmark}
mkdir -p "$export_directory" "$result_directory"
for part in exchange cluster cpu-usage faults workload; do source "$script_directory/site/$part.sh"; done

start_file_server
case $step in
  import) ((site > 1)) || import_backup "$@" ;;
  copy) copy_table_files ;;
  create) create_cluster "$@" ;;
  drop-backup) rm -rf "$work_directory/backup" "$export_directory/tables" ;;
  start) start_site ;;
  stop) stop_site "$@" ;;
  status) "$ordo" status --config "$site_directory/ordo.conf" ;;
  load-shop) ((site > 1)) || "$generator" bench load-shop --url "$url" --results "$work_directory/runs" "$@" | tail -1 ;;
  run) run_workload "$@" ;;
  check) ((site > 1)) || check_rows "$@" ;;
  check-history) ((site > 1)) || check_history "$@" ;;
  *)
    echo "unknown step=$step" >&2
    exit 2
    ;;
esac
