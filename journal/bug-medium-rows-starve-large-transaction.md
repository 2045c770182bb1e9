# Rows of 400 KB starve a large transaction at their site

Status: open

Found by the independent test of the slow links' fixes at d2e8fcd. 13a8d40 has it too.

Symptom: Beside ten connections that insert rows of 400 KB on healthy links, an INSERT of 2 MB gets 40001 after 10 to 18 s.

Cause, from reading: `ChunkSender.canSend` counts unchunked bulk commits against its limit of 2 MB, which those commits do not obey.

Fix: None yet. A sender without a pending chunk could always be allowed one.

Failed attempts: none.

Test: None yet.
