# `a[1:2][1]` was an element of the slice

Status: fixed

Found by the review of the documented differences at 13a8d40.

Symptom: PostgreSQL reads it as a slice of two dimensions, and returns an empty array.

Cause: the parser did not tell it from `(a[1:2])[1]`.

Fix: it raises 0A000, like other uses of several dimensions. Stored definitions keep their meaning.

Cost: statements, and dumps of such definitions, need the parentheses.

Test: `EarlierDefinitionsTest`.
