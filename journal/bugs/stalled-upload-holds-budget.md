# A stalled upload holds the budget for large messages for 20 s

Status: open

Found by the independent test of access control at 13a8d40. It remains of [a longer block](stalled-upload-blocks-large-messages.md).

Symptom: while a client pauses inside a large message, other sessions that send over 256 KiB can be ended with 53200. The budget is a 32nd
of the heap, and at least one message of the largest size, so on a small heap one client suffices.

Cause: a message reserves its length at its header, and keeps it until it is handled or times out.

Fix: none. Two were considered, and not implemented. Reserving bytes as they arrive does not help against a pause near the message's end,
and lets two uploads fail each other halfway. A shorter timeout would end healthy clients during a retransmission or a garbage collection.

Test: `MessageReaderTest.stalledMessageLeavesTheBudgetToACompleteOne`, which is expected to fail.
