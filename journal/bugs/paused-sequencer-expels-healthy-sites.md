# In timestamp order, a short pause of the sequencer expels healthy sites

Status: fixed

Found by: the independent test of the order and the locks under faults. Release 0.4.0 has it.

Symptom: with `broadcast.ordering = timestamp`, a sequencer that paused for just under the failure timeout ordered a view without any other site, and
readmitted them 0.4 s later. Their sessions lost their advisory locks, and got 55000.

Cause: `Membership` orders a view once the members have differed for the failure timeout. It did not compare them during a phase, so that timeout had
long passed when the pause closed the phase, while the peers' heartbeats still said that they did not hear the sequencer.

Fix: the sequencer compares the members also while it is suspended, or paused for a handover.

Cost: after a phase, the locks of a crashed site end as late as in the default order, which is up to one failure timeout later than before.

Test: `TimestampOrderTest.keepsMembersWhenSequencerPausesBelowFailureTimeout`.
