# SQL values and their encodings

## Problem

Every site replays statements and must get the same bytes. Rows and keys are decoded on every read, within about
15 µs for a whole primary key query. Unmodified clients expect PostgreSQL's output and SQLSTATEs.

## Decisions

The alternatives below were judged, not built.

| Decision | Alternative | Reason |
| --- | --- | --- |
| Plain Java objects; all integers, dates and timestamps are `Long` | A class for each type | A widening cast is the identity, and one key encoding serves all three integer widths, so a `bigint` parameter can bound an `integer` index |
| An enum value is a sparse sort key | The label, or its ordinal | A label can be renamed or inserted without a rewrite, and keys sort correctly |
| A row is tagged columns with a wire type | A null bitmap and positions | One more byte a column, but a dropped column is skipped without knowing its type, and an added one needs no rewrite |
| Key integers have a length header, with 0 to 215 in one byte | Eight fixed bytes | Keys are in every read set and write set on the wire |
| Key text is UTF-8 plus 2, then a terminator | Escaped zero bytes | UTF-8 ends at 0xF4, so no escapes and no null marker are needed |
| Joda-Time's tzdb | `java.time` zones | JDK builds ship different tzdb versions |
| RE2/J | `java.util.regex` with a step counter | A backtracking matcher overflows the stack at a depth that depends on the JIT state, which differs between sites. The price: no back references or lookaround |
| `numeric` is `BigDecimal` | A wrapper with NaN and infinity | Transactional schemas rarely store them; they raise 0A000 |

## Measured

A plain timing loop (median of 5 runs of 2 million calls) in three JVMs, on a machine that was busy with builds. The
row has a `bigint`, two `integer`s, two short texts and a `timestamptz`, and takes 49 bytes.

| Operation | ns, in the three JVMs |
| --- | --- |
| Encode the row | 341, 449, 165 |
| Decode the row | 78, 139, 142 |
| Decode its third column only | 37, 36, 52 |
| Encode a key of two integers | 29, 32, 36 |

The code was the same in all three, so the spread is noise. Encoding allocates a writer and a UTF-8 copy of each text;
nothing was tuned. Building the function registry takes 120 to 200 ms, once.

## What the comparison with PostgreSQL found

`PostgresComparisonTest` crosses every overload with sample values. Its first run had 972 mismatches in 60,791 calls.
Wrong guesses that it corrected:

- Float variance from exact sums is more accurate than PostgreSQL's, and so differed in the last digits. It now uses
  the Youngs-Cramer algorithm.
- RE2/J advances by one UTF-16 unit after an empty match, which split a surrogate pair.
- `jsonb -> 0` on a scalar returns the scalar. `max` of equal `char(n)` values keeps the first, and of other types the
  last. `to_char` rounds a float half to even. Base64 input needs its padding.

Most of the rest (552) were `make_interval` overflows, where PostgreSQL 15 wraps around and Ordo raises an error. Those
and the other remaining differences are named in the test and in `docs/reference/types-and-functions.md`.
