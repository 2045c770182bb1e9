# Rows of 400 KB starved a large transaction at their site

Status: fixed

Found by the independent test of the slow links' fixes at d2e8fcd. 13a8d40 has it too.

Symptom: Beside ten connections that insert rows of 400 KB on healthy links, an INSERT of 2 MB got 40001 after 10 to 18 s.

Cause: `ChunkSender.canSend` counted unchunked bulk commits against its limit of 2 MB, which those commits do not obey.

Fix: However long the queue is, the chunks of a site may fill one window.

Failed attempts: none.

Cost: Those commits wait behind up to one window of chunks.

Test: `ChunkFairnessTest`.
