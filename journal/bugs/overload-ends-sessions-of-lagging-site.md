# An overload makes sites fall behind, and one ended its sessions

Status: open

Found by `ordo fault-test --sites 9 --standbys 1 --replicas 1 --consumers 1 --rate 500 --random 27 --seed 20270113` at 197d447d, on an otherwise idle machine. The run was not repeated.

Symptom: in the second of two `overload` scenarios, 1,440 connections updated one row. Four sites left the state `active` within 3 s, two of them for about 12 s.
Site 3 ended its sessions as "far behind the other sites", which failed the scenario. The history checks of 1,349,352 attempts passed, and all sites had the same rows.

Cause: not traced. The sequencer changed 0.2 s after the overload began. It is not known whether 0.4.0 has the bug, or whether [the change of the outbox](survivor-orders-payloads-of-lost-history.md) contributes.

Fix: none was tried.

Test: none but that run.
