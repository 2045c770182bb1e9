# Colliding array hashes exceeded the replay budget

Status: fixed

Found by the independent review of the records at 13a8d40.

**Symptom.** A replay took six times its budget.

**Cause.** The keys of arrays, records and several columns had no order, so a hash table searched colliding ones linearly.

**Fix.** `CompositeKey` and `HashKey` are comparable. Their hash codes are as before.

**Failed attempts.** None.

**Cost.** None.

**Test.** `CollidingKeysTest`.
