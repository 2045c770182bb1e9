#!/usr/bin/python3
"""Records a backup, the archive that follows it and the expected rows, for FrozenArchiveTest.

Usage: record.py RELEASE/ordo BASE_PORT OUTPUT.zip

Run it once for each release, with that release's unchanged build. It needs psycopg2.
"""
import json
import os
import random
import subprocess
import sys
import tempfile
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg2

ORDO, BASE_PORT, OUTPUT_PATH = sys.argv[1], int(sys.argv[2]), sys.argv[3]
os.environ.update(ORDO_PASSWORD="test password", PGPASSWORD="test password", PGTZ="UTC")

MIGRATIONS = [
    "ALTER TABLE bookings ADD COLUMN note text DEFAULT 'none'",
    "CREATE INDEX CONCURRENTLY bookings_name_length ON bookings ((length(passenger) + trip_id))",
    "ALTER TABLE trips RENAME COLUMN name TO title",
    "CREATE VIEW busy_trips AS SELECT name, booking_count FROM trip_sales WHERE booking_count > 10",
    "CREATE OR REPLACE FUNCTION compute_price(sold_count int) RETURNS numeric LANGUAGE sql IMMUTABLE RETURN 17.5 + sold_count % 7",
    "UPDATE events SET capacity = capacity + 5; ALTER TABLE events ADD COLUMN venue text",
    "DELETE FROM bookings WHERE trip_id = 1 AND id % 5 = 0",
    "DELETE FROM trips WHERE id = 3",
]
QUERIES = [f"SELECT t::text FROM {table} t ORDER BY 1"
           for table in ("trips", "bookings", "revenue", "events", "counters", "computations", "trip_sales")] + [
    "SELECT id::text FROM bookings WHERE lower(passenger) = 'passenger 7' ORDER BY 1",
    "SELECT id::text FROM bookings WHERE trip_id = 1 AND nullif(price, 20) = 21 AND price >= 20 ORDER BY 1",
    "SELECT has_table_privilege('clerk', 'trip_sales', 'SELECT')::text",
    "SELECT tablename::text FROM pg_publication_tables ORDER BY 1",
    "SELECT ordo_resolve_request('before-0-0')",
]
QUERIES_AFTER_MIGRATIONS = [
    "SELECT t::text FROM busy_trips t ORDER BY 1",
    "SELECT id::text FROM bookings WHERE length(passenger) + trip_id = 12 ORDER BY 1",
    "SELECT ordo_resolve_request('after-0-0')",
]


def open_cursor(site: int):
    connection = psycopg2.connect(host="127.0.0.1", port=BASE_PORT + site, user="ordo", dbname="ordo", application_name=f"site {site}")
    connection.autocommit = True
    return connection.cursor()


def try_execute(cursor, sql: str) -> bool:
    """Returns False after a conflict, an exceeded capacity or a repeated request id."""
    try:
        cursor.execute(sql)
        return True
    except psycopg2.Error as error:
        if error.pgcode not in ("40001", "23514", "OD001"):
            raise
        cursor.execute("ROLLBACK")
        return False


def sell_seats(phase: str, client_index: int, sale_count: int) -> None:
    cursor = open_cursor(client_index % 3 + 1)
    for index in range(sale_count):
        sale = f"SELECT sell_seat({random.randint(1, 3)}, 'Passenger {index}')"
        if index % 3 == 0:
            # Two clients at different sites use each request id.
            cursor.execute(f"BEGIN; SET ordo.request_id = '{phase}-{client_index // 2}-{index}'")
            if try_execute(cursor, sale):
                try_execute(cursor, "COMMIT")
        elif index % 3 == 1:
            try_execute(cursor, sale)
        else:
            cursor.execute("BEGIN; SELECT id, sold FROM events WHERE id = 1 FOR UPDATE")
            if try_execute(cursor, f"UPDATE events SET sold = {cursor.fetchone()[1] + 1} WHERE id = 1"):
                try_execute(cursor, "COMMIT")


def run_migrations() -> None:
    cursor = open_cursor(2)
    for migration in MIGRATIONS:
        time.sleep(0.3)
        while not try_execute(cursor, migration):
            pass


def search_replay_limit(repeat_count: int) -> None:
    """Bisects the iteration count at which a replay exceeds its cost budget. repeat_count sets the cost of an iteration."""
    cursor, competitor = open_cursor(1), open_cursor(1)
    committed_count, aborted_count = 1, 1 << 14
    while aborted_count - committed_count > 1:
        count = (committed_count + aborted_count) // 2
        cursor.execute(f"BEGIN; SELECT run_computation({count}, {repeat_count})")
        competitor.execute("UPDATE counters SET value = value + 1")
        if try_execute(cursor, "COMMIT"):
            committed_count = count
        else:
            aborted_count = count
    print(f"a replay commits with {committed_count} iterations, and aborts with {aborted_count}")


def run_load(phase: str, sale_count: int, *other_tasks) -> None:
    with ThreadPoolExecutor(16) as executor:
        futures = [executor.submit(sell_seats, phase, index, sale_count) for index in range(9)]
        for future in futures + [executor.submit(task) for task in other_tasks]:
            future.result()


def read_state(queries: list[str]) -> dict:
    cursor = open_cursor(1)
    cursor.execute("SET ordo.read_mode = strict")
    rows_by_query = {}
    for query in queries:
        cursor.execute(query)
        rows_by_query[query] = [row[0] for row in cursor]
    cursor.execute("SHOW ordo.seqno")
    return {"seqno": int(cursor.fetchone()[0]), "rowsByQuery": rows_by_query}


def record_cluster(directory: Path) -> None:
    cursor = open_cursor(1)
    cursor.execute(Path(__file__).with_name("schema.sql").read_text())
    cursor.execute("SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
    run_load("before", 15)
    backup_state = read_state(QUERIES)
    cursor.execute("SELECT ordo_backup('base')")
    run_load("after", 75, run_migrations, lambda: [search_replay_limit(repeat_count) for repeat_count in (1, 300)])
    final_state = read_state(QUERIES + QUERIES_AFTER_MIGRATIONS)
    time.sleep(2)  # A restore needs a digest after its target.
    with zipfile.ZipFile(OUTPUT_PATH, "x", zipfile.ZIP_DEFLATED) as output:
        output.writestr("backup-state.json", json.dumps(backup_state, indent=1))
        output.writestr("final-state.json", json.dumps(final_state, indent=1))
        for name, root in (("backup", directory / "site-1/backups/base"), ("archive", directory / "site-1/archive")):
            for path in sorted(root.rglob("*")):
                if path.is_file():
                    output.write(path, name / path.relative_to(root))


with tempfile.TemporaryDirectory() as cluster_directory:
    try:
        # Without early aborts, the replays that fail are in the archive too.
        subprocess.run([ORDO, "cluster", "start", "--data-dir", cluster_directory, "--sites", "3", "--base-port", str(BASE_PORT),
                        "--set", "memory.budget=1GB", "--set", "cpu.count=2", "--set", "archive.directory=archive",
                        "--set", "engine.early_abort=false"], check=True)
        record_cluster(Path(cluster_directory))
    finally:
        subprocess.run([ORDO, "cluster", "stop", "--data-dir", cluster_directory])
