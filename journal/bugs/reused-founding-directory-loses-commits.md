# A directory of `ordo init` that is used again can start a second history

Status: open

Found by a review of the known issues at da82c549.

Symptom: sites 1 and 2 commit before site 3 has ever run. Site 2 is then set up again from a copy of its initial directory, and starts beside site 3 while site 1 is down. After the wait for absent founders, they start the order anew.

Cause: neither running site has a trace of the first history.

Why no fix is possible: their disks and messages are those of a new cluster whose site 1 never starts, and a majority of founders must be able to start. Start all sites of a new cluster once, and delete the copies of their directories.

Failed attempts: none.

Cost: none.

Test: `UndetectableFaultTest.keepsCommitsWhenAFoundingDirectoryIsUsedAgain` is expected to fail.
