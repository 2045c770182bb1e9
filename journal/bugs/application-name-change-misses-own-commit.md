# After a change of `application_name`, a read lacked that client's commit

Status: fixed

Found by the independent test of recorded bugs at e16199f4.

Symptom: a block read rows, set `application_name`, and then missed a commit of that name in 17 of 20 runs.

Cause: if the snapshot could not advance, only a late `ordo.client_id` was refused.

Fix: the snapshot moves if the earlier reads are unchanged, however many they are. Otherwise each later read is compared with the latest state, and one that differs gets 40001. An imported snapshot stays.

Rejected: 25001 as for `ordo.client_id`. Programs that put a trace id into the name would fail whenever an earlier read is outdated.

Cost: that 40001, also if another client has changed the row.

Test: `ApplicationNameChangeTest`.
