# A lock moved the snapshot past DDL on a joined table

Status: fixed

Found by the independent attack on the fixes at bf1c2c9.

**Symptom.** One query returned 3 and then 4 columns.

**Cause.** The first fix found the used tables by the keys that were read, and a null join key reads none.

**Fix.** `NamedObjects` finds them by their names.

**Failed attempts.** None.

**Cost.** None.

**Test.** `LockVisibilityTest`.
