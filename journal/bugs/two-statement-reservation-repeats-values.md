# A range reservation in two statements repeats values

Status: open; no fix is possible

Found by the independent test of the transactions' fixes after 784a217.

Symptom: Site 1 draws 1 and site 2 draws 33. `setval(s, 32)` at site 1, meant to reserve 1 to 32, makes the sequence return 33 again.

Cause: Each site has its own block, so the `setval` goes back.

Fix: None. `setval(s, nextval(s) + n)` is safe. Two applications send exactly the same statements, and need different answers:

| Step | Reservation | Reset |
| --- | --- | --- |
| A: `nextval` gives 1 | The range starts here | An id |
| B: `nextval` gives 33 | An id that stays in use | An id that the application discards |
| A: `setval(s, 32)` | Reserves 1 to 32 | Makes the sequence continue at 33 |
| A: `nextval` | Must not be 33 | Must be 33, by the definition of `setval` |

Whether B's value is in use is known only to the application, so no server can tell them apart. That leaves not giving 33 to B. But even
without blocks, B's value is either in the range that A means to reserve, or beyond it and so repeated. These are the results of two sessions,
on Ordo at two sites:

| Server | B draws | B's values | A's last `nextval` | The reservation |
| --- | --- | --- | --- | --- |
| Ordo; PostgreSQL 15 with CACHE 32 | Once | 33 | 33 | Repeats 33 |
| The same | 40 times | 33 to 72 | 33 | Repeats 33 |
| PostgreSQL 15 with CACHE 1 | Once | 2 | 33 | Includes B's 2 |
| The same | 40 times | 2 to 41 | 33 | Includes B's values, and repeats 33 |

Failed attempts: none was built, because each design fails on these histories. Ignoring or refusing a `setval` that goes back breaks the reset,
and with it `setval(s, max(id))` after a load. Blocks of one value cost a commit latency for each draw, and give the last two rows.

Test: `SetvalRollbackTest.rangeReservationInTwoStatementsRepeatsNoValue` is expected to fail.
