# Exclusion constraints on an ordered index

A seat is sold for a range of legs, and `EXCLUDE USING gist` got 0A000. The store has only ordered keys.

| Option | Verdict |
| --- | --- |
| A tree of bounding ranges, as in GiST | Not built. Its inner nodes would be hot rows |
| An entry for each end of a range, with a read of the new range alone | Not built. It misses a concurrent range that contains the new one |
| An ordered index with the `=` keys first, and a reverse scan from the new upper bound | Chosen. Disjoint ranges leave one candidate |

The scan also covers the gap before the new range, so a concurrent sale there causes a replay. Checking only the entries that saw a conflict would be wrong for a
deferrable constraint: `[2,3)` hides `[1,10)` from `[4,5)`, and can then be deleted. So every written entry is checked again.

The range functions agree with PostgreSQL 15 on the generated calls of `PostgresComparisonTest`. Its own regression scripts showed what is missing: user-defined ranges,
`CREATE INDEX` with GiST, `VARIADIC` arrays, and the operators' function names, such as `range_contains`, which get 42883. The constraint has not been timed.
