# A large DELETE was refused on a nearly full disk

Status: fixed

Found by the independent test of operations at e16199f4.

Symptom: below the reserve, a DELETE that spilled got 53100 or 53400. So did any DELETE within a WITH query.

Cause: each chunk of an upload checked the free space, and temporary files had no space below the reserve.

Fix: only chunks that add rows check it. Below the reserve, temporary files may take half of what is free beyond half of the reserve.
A transaction whose writes are all deletions passes, whatever its command tags.

The independent test of operations at 71122c50 found two more cases. A DROP or TRUNCATE in a routine now passes although it writes the catalog. A large DELETE may put one byte of rows for
each of its writes, as ON DELETE SET NULL needs.

Failed attempts: none.

Cost: sorts of queries may use that space too.

Test: `MaintenanceTest`, `SpilledTransactionTest.diskShortagePermitsOnlyDeletions` and `DiskSpillSpaceTest`.
