# Equal expressions in another spelling were not recognized

Status: fixed

Found by a comparison with PostgreSQL at 36ccae7. Release 0.2.0 has the bug.

Symptom: 42P10 for every `ON CONFLICT (f(x))` on a user-defined function; for `ON CONFLICT ... WHERE a NOT IN (...)` after a restore from
PostgreSQL, which writes `<> ALL`; and for `array_agg(DISTINCT t.a ORDER BY a)`. Queries also ignored an index on `f(x)`.

Cause: a call's identity included its spelling, and definitions store `public.f`. The other two compared the form of the expressions.

Fix: all calls of a routine in a statement get one spelling, `ArbiterPredicates` compares normal forms, and the aggregate compares bound
expressions. Replays below cluster version 4 are unchanged.

Cost: such statements are not replayed until the upgrade is finalized. A time literal in ON CONFLICT still needs its ISO form and offset.

Test: `ExpressionSpellingTest`.
