#!/usr/bin/env python3
"""Prints the main figures of a run of measure-site.sh: summarize-run.py DIRECTORY. Exits with 1 on a wrong answer or a missing result."""
import pathlib
import re
import sys

ROW_PATTERN = re.compile(r"^ *(\S.*?) +(\d+) +(\d+) +\d+ +\d+ +(\d+) +(\d+) +(\S+) +(\S+) +(\S+) +(\S+)$", re.M)
PRINTED_ROWS = ("all updates", "all reads", "hold_seats", "try_train", "pay_hold", "release_holds")


def print_summary(directory):
    report = (directory / "report.txt").read_text()
    rows = {name: figures for name, *figures in ROW_PATTERN.findall(report)}
    for name in PRINTED_ROWS:
        if name in rows:
            print("%s %s: %s requests/s, %s commits/s, %s failed, %s overload; p50 %s p99 %s p99.9 %s max %s" % (directory.name, name, *rows[name]))
    for kind in ("updates", "reads"):
        print(f"  {kind}, p99/failures by site:", *(f"{row[5]}/{row[2]}" for name, row in rows.items() if re.fullmatch(rf"site \d+ {kind}", name)))
    usages = [path.read_text() for path in sorted(directory.glob("cores-*.txt"))]
    for group in ("site", "steal", "idle", "free-gb"):
        print(f"  {group}:", *((re.findall(rf"\b{group} (\S+)", usage) or ["-"])[0] for usage in usages), end=";")
    generator_cores = re.findall(r"^generator at site \d+: (\S+)", report, re.M)
    print("  generator:", *generator_cores)
    view_changes = [path.read_text().strip() for path in sorted(directory.glob("view-change-*.txt"))]
    if view_changes:
        print(f"  {sum(int(line.split()[0]) for line in view_changes)} in flight in all:", *(line for line in view_changes if "killed" in line), sep="\n    ")
        if sum("killed" in line for line in view_changes) < 2:
            print("  the crash during the view change did not arise")
    for line in re.findall(r"^.*(?: x |unknown outcomes: [1-9]|moves to).*$", report, re.M)[:6]:
        print("  " + " ".join(line.split())[:160])
    if "ANOMALY" in report or len(generator_cores) != len(usages):
        sys.exit(f"run={directory.name} has a wrong answer, or lacks the result of a site")


if __name__ == "__main__":
    print_summary(pathlib.Path(sys.argv[1]))
