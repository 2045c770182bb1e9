#!/usr/bin/env python3
"""Kills a site if it is the sequencer, or is SECOND_SITE_ID and enters a new view: kill-in-view-change.py ADMIN_PORT PID SECOND_SITE_ID EPOCH_SECONDS.

It must start before EPOCH_SECONDS, the time of the sequencer's kill, to read the old view.
Prints the most transactions that the site had in flight, and exits with 1 if the site was not killed.
"""
import json
import os
import signal
import sys
import time
import urllib.request

POLL_INTERVAL_SECONDS = 0.005
WATCH_SECONDS = 4


def fetch_status(port):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{port}/status") as response:
        return json.load(response)


def watch_site(port, pid, second_site_id, kill_epoch_seconds):
    status = fetch_status(port)
    time.sleep(max(0, kill_epoch_seconds - time.time()))
    deadline = time.monotonic() + WATCH_SECONDS
    old_view, was_sequencer, in_flight_count = status["view"], status["is_sequencer"], 0
    while time.monotonic() < deadline:
        in_flight_count = max(in_flight_count, status["in_flight_count"])
        if was_sequencer or (status["id"] == second_site_id and status["view"] > old_view):
            os.kill(pid, signal.SIGKILL)
            stable_view = max((view["view"] for view in status["recent_views"]), default=old_view)
            print(f"{in_flight_count} in flight; site {status['id']} was killed in view {status['view']}, with view {stable_view} stable")
            return 0
        time.sleep(POLL_INTERVAL_SECONDS)
        status = fetch_status(port)
    print(f"{in_flight_count} in flight")
    return 1


if __name__ == "__main__":
    sys.exit(watch_site(*map(int, sys.argv[1:])))
