# SQL of applications that were not written for Ordo

**Problem.** The generated statements and sqllogictest cover queries, but not what an application sends: stored
procedures, migrations and a driver's session setup. About 400 such statements (order entry in the style of TPC-C, a
hotel, a job queue, payments) went through psql to one site and to PostgreSQL 15. The supported ones of three scripts
are now `order_entry.sql`, `hotel.sql` and `edge_cases.sql` in the comparison test.

**Wrong answers.** Plain queries and modifications gave none. All but one were in routines:

- `set_config('search_path', ...)` or `set_config('role', ...)` had no effect until the top-level statement ended, so a
  `DO` block wrote to the wrong schema. The execution had copied both values at its start. It now keeps the session's
  values apart from a function's overrides, and reads them again after a site function.
- An exception handler did not undo `set_config`, and `ROLLBACK TO` did not undo `SET CONSTRAINTS`.
- A stable function saw the writes of the statement that called it. It now reads the statement's snapshot. Only a
  statement that also calls a volatile function, or calls the stable one in `RETURNING` or `ON CONFLICT`, pays for one.
- `SELECT f() INTO x FROM t` called a volatile `f` for every row. The query now gets `LIMIT 1`.

**Gaps.** The TPC-C procedures for a payment and an order could not be created: one has a cursor, the
other has `ROLLBACK` in a handler for serialization failures. That handler never runs in Ordo, so `ROLLBACK` is now
refused when it runs, not when it is parsed. Cursors read all rows at `OPEN`, as `FOR` does: a lazy cursor would need a
snapshot of its own for as long as it is open.

**`IntervalStyle`.** Applying it only to results would have left `interval::text` wrong. Making such sessions
unreplayable would have cost every Rails application its replay. It is now an optional last field of the statement
definition, so sessions with the default send no more bytes.

**`NOT EXISTS` over a whole table.** Not changed. Switching to a hash table after many probes was considered and not
built: without statistics the switch can scan a table far larger than the probes would touch, and it puts that whole
table in the read set. With 10,000 customers and 100,000 bookings, on a machine with a load of 14 to 29, medians of three:

| Form | Ordo | PostgreSQL |
| --- | ---: | ---: |
| Index on `customer_id` | 232 ms | 20 ms |
| Index on `(customer_id, price)` | 58 ms | 19 ms |
| Written with `EXCEPT`, which hashes | 94 ms | 26 ms |
