# A subscriber's initial copy silently lacked the rows that a policy hides

Status: fixed

Found by the independent test of clients at e16199f4.

Symptom: with the guide's role, a subscriber had only the rows that were inserted later.

Cause: the copy ran under the policies, and the stream does not.

Fix: `row_security` is off by default on a replication connection, so that copy gets 42501. The guide names `BYPASSRLS`.

Failed attempts: none.

Cost: a role whose policies accept all rows is refused too, unless it has `BYPASSRLS` or connects with `options='-c row_security=on'`.

Test: `InitialCopyTest`.
