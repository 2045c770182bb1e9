# Compression training exhausts the heap

Status: fixed

Found by the independent test of the core at 13a8d40.

Symptom: Loading 22 tables at once ended in OutOfMemoryError.

Cause: Each complete sample got its own training thread.

Fix: One thread trains, and at most eight samples wait. A table whose sample is dropped is sampled again after 2 MB.

Failed attempts: none.

Cost: Under such a load, compression of a table starts later.

Test: `ValueSamplerTest`.
