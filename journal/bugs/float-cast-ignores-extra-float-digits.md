# A cast of a float to text ignores extra_float_digits

Status: open

Found by a comparison with PostgreSQL at da82c549.

Symptom: with `extra_float_digits = 0`, `(0.1::float8 + 0.2)::text` has 17 digits instead of being 0.3. So do `concat` and `to_json`. Values of 1 and above, which include the default, are not affected.

Cause: [the setting applies only to results](float-digits.md).

Failed attempt: from cluster version 6, an execution passed the session's setting on and was then not replayed. Stored definitions and IMMUTABLE routines kept all digits, since each site computes and verifies
their keys and values without a session. The cast, `concat` and `to_json` then gave 0.3. But on a running site with `extra_float_digits = 0`, these statements, which agree with PostgreSQL 15 without it, went wrong:

| Statement, where `f` is 0.1 + 0.2 | Without the attempt | With it |
| --- | --- | --- |
| `WHERE f::text = (0.1::float8 + 0.2)::text`, with an index or a range partition key on `f::text` | 1 row | No row |
| `WHERE label = f::text`, where `label` is generated as `f::text` | 1 row | No row |
| An insertion of `f` and `f::text` under `CHECK (label = f::text)` | Succeeds | Violates the check |

Missing rows are worse than extra digits, so it is undone. A planner that avoided such indexes would not correct the last two cases.

Workaround: round the value, or return it as a float.

Test: `SessionValuesTest.extraFloatDigitsRoundsACastToText` is expected to fail.
