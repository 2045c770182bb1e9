# Plans that survive skew

## Problem

The planner guessed selectivity from the type of a key. On a table of 1,000,000 orders, 90% of them of one tenant,
`tenant_id = 1 AND reference = 'R777'` read 900,000 rows. Replay needs every site to run a statement the same way, so the
fix cannot depend on anything that one site has sampled or timed.

## Options

| Option | Outcome |
| --- | --- |
| Replicated statistics | Not built. They go stale exactly when a sale opens, every refresh invalidates plans at all sites, and a skewed value needs a plan for each value, where statements now share one |
| Count each candidate's index range before running | Not built. Every execution pays, and `LIMIT 1` or `EXISTS` over two wide ranges would count both to find one row |
| Run the preferred plan, and try the others once it proves long | Chosen. A plan that ends within 64 rows pays only for remembering what it returned |

`Adaptive` watches the rows that its operator charges. At 64, 128, 256 and so on, it runs each alternative as a `Trial`
outside the read set, with a budget in proportion. For an index the trial reads only entries. If one ends, the operator is
abandoned and the alternative starts, skipping the rows already returned. Work wasted either way is a constant factor.
The same node chooses among indexes, first tables of a join, and a sort or an index order under `LIMIT`.

Four plans needed no choice, only a missing technique: a sort that stops early on a presorted prefix, `LIMIT` in each branch
of `UNION ALL`, filters below window partitions, and ranking without holding the partition.

## Measured

One site against PostgreSQL 15 without parallel workers, over loopback, in milliseconds. The 32-core machine was shared,
with a load average of 85 during the three later runs, so ratios move by a factor of 2. Each figure is the median of the
executions within 0.3 s; "after" and PostgreSQL give the range of three alternating runs, "before" is one run. The rows were equal.

| Query | Technique | Before | After | PostgreSQL |
| --- | --- | ---: | ---: | ---: |
| Large tenant and a reference | Index | 617 | 0.13-0.24 | 0.06-0.11 |
| Large tenant and three customers | Index | 1,020 | 0.26-1.24 | 0.23-0.25 |
| Large tenant and one hour | Index | 722 | 0.53-0.64 | 0.38-0.46 |
| Large tenant and a status of 1,000 rows | Index | 544 | 3.8-6.4 | 0.6-0.8 |
| `customer_id = 5 OR shipped_at IS NULL` | Index | 356 | 9.3-11.9 | 5.3-6.3 |
| Large tenant, joined to a customer by name | Join order | 1,968 | 0.16-0.19 | 0.26-0.30 |
| A region joined to 1,000 new orders | Join order | 167 | 20-22 | 6.7-7.1 |
| Latest 20 of a frequent status | Sort or index | 903 | 0.21-0.41 | 0.16-0.19 |
| Keyset page of the large tenant | Sort or index | 512 | 0.22-0.59 | 0.20-0.22 |
| `max` within a frequent status | Sort or index | 603 | 0.12-0.20 | 0.13-0.14 |
| Latest 20 of a region, through a join | Sort or index | 64 | 4.0-10.6 | 0.5-0.9 |
| First 20 of 1,000 unshipped | None: the sort was right | 23 | 5.7-8.8 | 0.6-0.9 |
| Small tenant and a frequent status | None: the index was right | 3.0 | 4.4-5.0 | 0.8 |
| `NOT EXISTS` a new order, all customers | Lookups or hash table | 1,321 | 55-70 | 16-18 |
| `NOT EXISTS` an item, all orders | None | 1,069 | 1,143-1,964 | 640-870 |
| `ORDER BY created_at DESC, id LIMIT 20` | Presorted prefix | 743 | 0.14-0.34 | 0.16-0.18 |
| `UNION ALL ... LIMIT 20` | Limit in each branch | 586 | 0.07-0.12 | 0.12-0.14 |
| `row_number() ... LIMIT 20` | Ranking | 620 | 0.08-0.12 | 0.13-0.14 |
| One partition of a window | Filter below it | 2,776 | 0.05-0.13 | 0.14-0.16 |

Six queries miss the target of 3 times PostgreSQL's time. Each reads 1,000 rows or more, and a row found through an index
costs about 3 µs, against PostgreSQL's 0.7. The abandoned work or the failed trials add up to as much again. The small
tenant shows that price where the first choice was right: PostgreSQL took 2.3 ms in the earlier run.

## What went wrong

- The first version returned rows twice after a change. Matching an expression index marked its column as read, so only
  plans made afterwards produced it, and returned rows were not recognized. Generated statements on small tables never
  reached 64 rows. With the threshold at 4 and no budget they found it at once, and after the fix 100 seeds agree with PostgreSQL.
- Abandoning leaked a cursor, because two operators read their first row while they opened.
- A trial must not start inside a called function, where it would run with that function's role.

## Trials that continue

A trial started anew each time that the rows had doubled. By calculation, a plan of cost A then took about 6 A in all: 3 for
the abandoned plan, 1.5 for failed trials, and 2 for the last trial and the real run. Keeping the last trial's rows would save
only 1 A. Remembering the winner would save nearly all, but sites would then disagree on the order of rows.

So a trial now pauses between two rows of its outermost scan, and continues later. Three smaller changes came with it, and
were measured only together. Lookups count their rows towards a hash table, not their number. A scan decodes the other columns
only of matches. A statement that was too long for its event loop starts on a worker the next time; the discarded attempt
had been 18 to 27% of the samples.

Medians in ms, again on a shared machine. "After" gives two runs, each with its ratio to PostgreSQL in the same run.

| Query | Before | After |
| --- | ---: | ---: |
| Large tenant and a status of 1,000 rows | 4.8 (2.4) | 3.8 (1.7), 5.5 (1.4) |
| A region joined to 1,000 new orders | 32 (3.0) | 13 (1.4), 15 (1.4) |
| Latest 20 of a region, through a join | 4.2 (2.7) | 1.1 (1.0), 1.8 (0.8) |
| First 20 of 1,000 unshipped | 7.4 (3.5) | 4.8 (2.4), 7.8 (2.1) |
| Small tenant and a frequent status | 6.0 (4.2) | 3.7 (1.7), 6.5 (1.8) |
| `NOT EXISTS` a new order, all customers | 76 (5.0) | 33 (1.6), 36 (1.9) |

74 further queries and some single trials found three missing techniques: bounds from a date or timestamp under a cast, bounds from
`a < x OR (a = x AND id < y)`, which went from 1,597 ms to 0.5, and lookups for `IN (SELECT ... LIMIT n)`.

Four of the 74 still missed the target in the last run, and two more did in earlier ones, at 4.1 times. All take under 11 ms.

| Query | Ratio | Likely cause |
| --- | --- | --- |
| Latest 10 of two rare statuses | 5.2; once 8.4 | The first choice is wrong, so it reads three times the rows |
| Three small tenants and a status | 3.4; once 4.5 | Two indexes are never intersected |
| A count of 10,000 index entries | 3.3 | The cost of each entry |
| A count with an unused LEFT JOIN | 3.3 | The join is not removed |
