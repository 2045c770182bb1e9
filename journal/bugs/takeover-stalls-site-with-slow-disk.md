# A takeover stalled a site with a slow disk, whose lock requests answered late

Status: fixed

Found by the independent test of the core at 71122c50.

Symptom: a site with fsyncs of 0.6 s lost its lease and its sessions when another region's standby was promoted. A locking query got its 57P03 after 4.4 s.

Causes: the apply thread wrote two files, with four fsyncs, for each of a takeover's three configurations. And the time that a lock request took through the order
counted towards no bound, so the statement then waited 2.6 s more for the lease.

Fix: `MembershipRecorder` writes those files on its own thread, and the apply thread waits at most 100 ms for it. A replica's file of the members, which the independent test of this fix found, is written in the same way.
A session's first lock request gets only the time that its statement's
earlier waits have left. If it takes over 0.6 s, that counts towards the later waits.

Failed attempts: adding up the latencies of all requests of a session without locks. The independent test of this fix showed that four short stalls then ended a routine that polls a lock.
Only the latest request counts now, and the requests of a holder keep a timeout each.

Cost: on a slow disk, the records lag the applied configuration by some seconds. A start writes them again.

Test: `MembershipRecorderTest`, and the cases of lock requests in `AnswerBoundTest`.
