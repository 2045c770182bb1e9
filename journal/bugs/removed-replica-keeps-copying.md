# A replica that is removed during its copy still receives all rows

Status: fixed

Found by the independent test of the operator's tools at 784a217.

Symptom: After `ordo_remove_replica`, the replica got the remaining 13 of 20 MB.

Cause: `Feed` checked the membership only when a transfer's channel opened.

Fix: `MemberChannel` checks it before each message. The feed of entries already did so every second.

Failed attempts: none.

Cost: One read of the replica table for each message of a transfer.

Test: `FeedTest.sendsNoPartOfACheckpointToARemovedReplica`.
