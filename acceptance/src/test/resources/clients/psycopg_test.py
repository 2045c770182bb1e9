"""Checks psycopg 3 against the site that the PG* environment variables name."""

import datetime
import threading
import unittest
import uuid
from decimal import Decimal

import psycopg
from psycopg.types.enum import EnumInfo
from psycopg.types.json import Jsonb


class PsycopgTest(unittest.TestCase):
    def setUp(self):
        self.connection = psycopg.connect(autocommit=True)
        self.addCleanup(self.connection.close)
        self.connection.execute("DROP TABLE IF EXISTS items; CREATE TABLE items (id int PRIMARY KEY, name text)")

    def count_items(self):
        return self.connection.execute("SELECT count(*) FROM items").fetchone()[0]

    def test_values_survive_text_and_binary_round_trips(self):
        values = [
            None, True, 7, 2**40, 2**70, 1.25, Decimal("-0.00120"), "Zürich", b"\x00\xff", [1, None],
            datetime.date(2030, 1, 2), datetime.time(3, 4, 5), datetime.datetime(2030, 1, 2, 3, 4, 5, 6),
            datetime.datetime(2030, 1, 2, tzinfo=datetime.timezone.utc), datetime.timedelta(days=-1, seconds=5),
            uuid.uuid4(),
        ]
        for value in values:
            for placeholder, is_binary in (("%t", False), ("%b", True)):
                with self.subTest(value=value, is_binary=is_binary):
                    row = self.connection.execute("SELECT " + placeholder, [value], binary=is_binary).fetchone()
                    self.assertEqual(row, (value,))
        self.assertEqual(self.connection.execute("SELECT %s::text[]", [["a,b", "{"]]).fetchone(), (["a,b", "{"],))
        document = {"seats": [1, 2], "note": None}
        self.assertEqual(self.connection.execute("SELECT %b", [Jsonb(document)], binary=True).fetchone(), (document,))

    def test_nested_transaction_rolls_back_alone(self):
        with self.connection.transaction():
            self.connection.execute("INSERT INTO items VALUES (1)")
            with self.assertRaises(psycopg.errors.UniqueViolation) as raised, self.connection.transaction():
                self.connection.execute("INSERT INTO items VALUES (2), (1)")
        self.assertEqual(raised.exception.diag.constraint_name, "items_pkey")
        self.assertEqual(self.count_items(), 1)

    def test_executemany_pipelines_and_server_cursor_fetches(self):
        self.connection.cursor().executemany("INSERT INTO items VALUES (%s, %s)", [(n, str(n)) for n in range(3000)])
        with self.connection.transaction(), self.connection.cursor("items_cursor") as cursor:
            cursor.execute("SELECT id FROM items WHERE id >= %s ORDER BY id", [10])
            self.assertEqual([row[0] for row in cursor], list(range(10, 3000)))

    def test_failed_pipeline_commits_nothing(self):
        with self.assertRaises(psycopg.errors.UniqueViolation), self.connection.pipeline():
            self.connection.execute("INSERT INTO items VALUES (1)")
            self.connection.execute("INSERT INTO items VALUES (1)")
        self.assertEqual(self.count_items(), 0)

    def test_copy_in_text_and_out_binary(self):
        rows = [(1, "a\tb"), (2, None)]
        with self.connection.cursor().copy("COPY items FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)
        with self.connection.cursor().copy("COPY items TO STDOUT (FORMAT BINARY)") as copy:
            copy.set_types(["int4", "text"])
            self.assertEqual(list(copy.rows()), rows)

    def test_enum_info(self):
        self.connection.execute("CREATE TYPE signal_aspect AS ENUM ('stop', 'proceed')")
        self.assertEqual(EnumInfo.fetch(self.connection, "signal_aspect").labels, ["stop", "proceed"])

    def test_cancel(self):
        is_finished = threading.Event()

        def cancel_until_finished():
            while not is_finished.wait(0.1):
                self.connection.cancel()

        canceller = threading.Thread(target=cancel_until_finished)
        canceller.start()
        try:
            with self.assertRaises(psycopg.errors.QueryCanceled):
                self.connection.execute("SELECT pg_sleep(600)")
        finally:
            is_finished.set()
            canceller.join()


if __name__ == "__main__":
    unittest.main()
