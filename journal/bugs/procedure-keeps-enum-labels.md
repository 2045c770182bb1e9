# A procedure's variables kept an enum's former labels

Status: fixed

Found by the independent test of the fixes at c1ab251b.

Symptom: after ALTER TYPE and COMMIT, assigning a new label gave 22P02, and after two renames a variable stored another label than the assigned one.
Returning a new label gave XX000, which no release has.

Cause: a type holds its labels, and a suspended call kept the types of its variables and of its result.

Fix: variables get the current labels whenever the catalog has changed, and a resumed call uses the current plan if its columns are the same.

Failed attempts: none.

Cost: none.

Test: `ProcedureTransactionTest.variablesAndResultsGetTheCurrentLabelsOfTheirEnum`.
