# A cast of a float to text ignores extra_float_digits

Status: open

Found by a comparison with PostgreSQL at da82c549.

Symptom: with `extra_float_digits = 0`, `(0.1::float8 + 0.2)::text` has 17 digits instead of being 0.3. So do `concat` and `to_json`. Values of 1 and above, which include the default, are not affected.

Cause: [the setting applies only to results](float-digits.md).

No attempt was built. The cast is immutable, so index keys and partition keys would depend on the writer's session, and replay would need the setting.

Workaround: round the value, or return it as a float.

Test: `SessionValuesTest.extraFloatDigitsRoundsACastToText` is expected to fail.
