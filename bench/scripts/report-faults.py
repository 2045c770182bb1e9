#!/usr/bin/env python3
"""Prints what each fault cost its own region and the others: report-faults.py DIRECTORY.

DIRECTORY/faults.txt has a line "NAME REGION START_EPOCH_SECONDS END_EPOCH_SECONDS" for each fault. DIRECTORY/region-N.log has the
output of that region's `ordo bench run`, followed by that of `ordo bench report --timeline`.
"""
import collections
import math
import pathlib
import re
import statistics
import sys

Second = collections.namedtuple("Second", "start_epoch_seconds failed_update_count failed_read_count p99_ms slowest_ms read_p99_ms")
SECOND_PATTERN = re.compile(
    r"^measure +(\d+) s .* failures +(\d+) .*? p99 +(\S+) ms .* p99 +(\S+) ms +slowest update +(\S+) ms +failed reads +(\d+)", re.M)


def read_timeline(path):
    text = path.read_text()
    origin = float(re.search(r"second 0 is at epoch (\S+)", text)[1])
    # The final timeline replaces the progress lines, which lack the late answers. In it, nan means that no request arrived.
    text = text.replace(" nan ms", " 0 ms")
    return {index: Second(origin + int(index), int(failed_updates), int(failed_reads), float(p99), float(slowest), float(read_p99))
            for index, failed_updates, p99, read_p99, slowest, failed_reads in SECOND_PATTERN.findall(text)}.values()


def format_figures(timelines):
    """Formats the sums of the failures, and each latency of the timeline in which it is worst."""
    seconds = [second for timeline in timelines for second in timeline]
    return "%6d %5.0f %5.0f %7.0f %5.0f %6d" % (
        sum(second.failed_update_count for second in seconds),
        max(statistics.median(second.p99_ms for second in timeline) for timeline in timelines),
        max(second.p99_ms for second in seconds),
        max(second.slowest_ms for second in seconds),
        max(second.read_p99_ms for second in seconds),
        sum(second.failed_read_count for second in seconds))


def print_report(directory):
    timelines = {path.stem.removeprefix("region-"): read_timeline(path) for path in directory.glob("region-*.log")}
    print("ms; failed updates, their p99 in the median and the worst second, the slowest; p99 of reads in the worst second, failed reads")
    print("%-16s others: failed   p99 worst slowest reads failed | own: failed   p99 worst slowest reads failed" % "")
    faults = [line.split() for line in (directory / "faults.txt").read_text().splitlines()]
    for name, own_region, start, end in faults:
        windows = {region: [second for second in timeline if float(start) - 1.5 < second.start_epoch_seconds < float(end)]
                   for region, timeline in timelines.items()}
        own_window = windows.pop(own_region)
        # A region whose site has a simultaneous fault has a line of its own.
        failed_regions = {region for _, region, other_start, other_end in faults if float(other_start) < float(end) and float(start) < float(other_end)}
        other_windows = [window for region, window in windows.items() if region not in failed_regions] or windows.values()
        print("%-18s %3d s %s |      %s" % (
            name, math.ceil(float(end) - float(start)), format_figures(other_windows), format_figures([own_window])))


if __name__ == "__main__":
    print_report(pathlib.Path(sys.argv[1]))
