# Invalid times and intervals had a value

Status: fixed

Found by the third audit.

Symptom: `time 'Jan 5 2024'` was 20:24, and `interval '2024-1-5'` was accepted.

Cause: the date fields of a time were not checked, and a year-month field needed no separator after it.

Fix: both raise 22007.

Cost: a default or view that spells out such an interval now fails.

Test: `names_and_records.sql` in `ScriptedComparisonTest`.
