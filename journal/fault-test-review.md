# Review of changed fault tests

A reviewer who wrote none of these tests read each change through ca90350, and compared it with its original.

| Test | Change | Verdict |
| --- | --- | --- |
| The `overload` scenario | Since a7389d8, its statement is costly only in replay | A less strict workload. The original is not restored |
| `view-change-crash` | A window of 16 MB, and a follower that is cut off first | As strict: both restore the original's conditions. The default window is untested |
| `electsThroughHubWhoseDiskIsStalled` | 3 s instead of a draft's 1.5 s | Less strict. Not restored |
| The slower site's share in `ContentionTest` | A sixth instead of a draft's fifth | Less strict. Not restored |
| The pauses in `ContentionTest` | 100 instead of 40 | Stricter |
| `keepsTheBoundWhenALateCommitWaitsForACutOffAttachedSite` | Another schedule; the original is a test of its own | As strict |
| `TimestampOrderTest` | Other bounds for a changed algorithm, in f939697 | Less strict by 1 to 3 ms at five sites, and stricter at four. Not restored |
| All changes since 784a217 | Expected failures became plain tests, and cases were added | No limit, timing, workload or seed is less strict |
