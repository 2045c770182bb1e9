# pg_restore --jobs left tables of 20 MB empty

Status: fixed

Found by the independent test of the operator's tools at 36ccae7.

Symptom: With 4 jobs and a budget of 1 GB, COPY failed with 53200.

Cause: Each load held up to 32 MiB twice before it began to commit in parts, however many ran, and kept its buffer afterwards.

Fix: While over half of the budget for transactions is reserved, such a part ends at 512 KiB. Each part frees its buffer, and one whose
commit gets 53200 is repeated.

Failed attempts: none.

Cost: On a busy site, a smaller load after TRUNCATE may be staged.

Test: `CopyMemoryTest`.
