# An offline backup refused a torn segment header

Status: fixed

Found by a review of the code at 71122c50. It was shown in a test, not on a running site.

Symptom: after a power loss, `ordo backup --config` called a log damaged that a start accepts. It also ended silently before a record that an interrupted start had torn.

Cause: `LogReader` knew neither the copies of the sync mark nor the copy of a rewritten tail.

Fix: it uses the former, and refuses a torn tail while the latter exists.

Failed attempts: none.

Cost: none.

Test: `TornPageTest`, which now also reads each case offline.
