# to_char printed a wrong year for Y,YYY

Status: fixed

Found by the independent test of clients at 93666bfc. 13a8d40 has it too.

Symptom: `to_char(date '2024-12-30', 'Y,YYY')` gave `4,024`, and `DDSP` printed `SP`.

Cause: The template's grammar had neither, so it read `Y`, a comma and `YYY`, and took `SP` for text.

Fix: Both behave as in PostgreSQL. `to_date` and `to_timestamp` refuse `Y,YYY` with 0A000.

Failed attempts: The first fix also took `Y,yyy` for that element, which the independent test of the fixes found at 98b4f529.

Cost: none. These functions are never replayed.

Test: `query_forms.sql` in `ScriptedComparisonTest`.
