# A large DELETE was refused on a nearly full disk

Status: fixed

Found by the independent test of operations at e16199f4.

Symptom: below the reserve, a DELETE that spilled got 53100 or 53400.

Cause: each chunk of an upload checked the free space, and temporary files had no space below the reserve.

Fix: only chunks that add rows check it. Below the reserve, temporary files may take half of what is free beyond half of the reserve.

Failed attempts: none.

Cost: sorts of queries may use that space too. A DELETE inside a WITH query still counts as growth.

Test: `SpilledTransactionTest.diskShortagePermitsOnlyDeletions` and `DiskSpillSpaceTest`.
