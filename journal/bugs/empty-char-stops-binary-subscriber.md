# An empty "char" stopped a binary subscriber

Status: fixed

Found by the second independent test of clients at 13a8d40.

Symptom: PostgreSQL refused the value, and the subscription made no progress.

Cause: the binary form was the text, which is empty for the byte 0 and four characters above 127.

Fix: `WireFormat` writes and reads exactly one byte.

Cost: none.

Test: `CodecTest.binaryCharIsAlwaysOneByte`.
