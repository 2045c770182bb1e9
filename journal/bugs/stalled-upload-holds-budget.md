# A stalled upload ended other sessions with large messages

Status: fixed

Found by the independent test of access control at 13a8d40. It remains of [a longer block](stalled-upload-blocks-large-messages.md).

Symptom: while a client paused inside a large message, other sessions that sent over 256 KiB could be ended with 53200. The budget is a 32nd
of the heap, and at least one message of the largest size, so on a small heap one client suffices.

Cause: a message reserves its length at its header, and keeps it until it is handled or times out.

Fix: a message without budget waits for it, for up to 60 s, while its connection is not read. As long as one waits, each upload that
holds budget must send a sixteenth of its length every 2 s, or its own session ends with 08P01.

Failed attempts: none. Reserving bytes as they arrive does not help against a pause near the message's end, and lets two uploads fail each
other halfway. A shorter timeout for all would end healthy clients during a retransmission.

Cost: a stalled client delays other large messages by up to 4 s. While the budget is exhausted, an upload that takes over 32 s is ended.

Test: `StalledUploadTest`, `MessageReaderTest`.
