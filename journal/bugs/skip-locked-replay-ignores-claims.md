# Replay of SKIP LOCKED ignored claims

Status: fixed

Found by the independent test of transactions at 13a8d40.

**Symptom.** A replayed statement returned the job of an open transaction, and unrelated DDL aborted a worker.

**Cause.** Replay granted every claim.

**Fix.** From cluster version 4, replay takes only the rows that the commit's CLAIM reads name (`ReplayClaims`), and aborts if
they do not suffice. A statement that skipped rows and ran out of candidates is only certified, and below version 4 each one that
skipped rows.

**Failed attempts.** None.

**Cost.** When another site takes the claimed row, replay no longer picks another. The origin repeats an autocommit statement; a
block gets 40001.

**Test.** `ReplayClaimsTest`.
