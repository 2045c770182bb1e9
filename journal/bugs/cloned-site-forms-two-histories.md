# A site that runs on two copies of its disk can form two histories

Status: open

Found by a review of the known issues at da82c549.

Symptom: one process reaches only site 1, and the other only site 3. Each pair is a majority, and commits.

Cause: no site hears both processes, and a block-level copy keeps the files' birth times, by which other copies are detected.

Why no fix is possible: each pair has the disks and messages of a run in which the site has restarted and the third site is lost, and must then resume. Give a cloned machine an empty data directory.

Failed attempts: none.

Cost: none.

Test: `UndetectableFaultTest.keepsOneOrderWhenASiteRunsOnTwoCopiesOfItsDisk` is expected to fail. It runs the two pairs in turn.
