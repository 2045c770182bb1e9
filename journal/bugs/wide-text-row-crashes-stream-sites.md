# A row with a long text form killed each site that streamed it

Status: fixed

Found by: the independent test of the change stream at 13a8d40.

Symptom: an INSERT of 70 kB, which has 125 MB as text, ended one site after the other with OutOfMemoryError.

Cause: `ChangeSender` encoded outside the memory accounting.

Fix: it reserves memory from the site's budget before it reads a part, decodes a row or encodes a value. It waits up to 3 s for that, and
then ends the stream with 53200.

Cost: a row whose text exceeds a tenth of the heap stops its consumer until the heap is raised or the slot is advanced.

Test: `ChangeSenderTest.reservesMemoryForTheTextOfARow`.
