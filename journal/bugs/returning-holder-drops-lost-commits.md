# A site that returned behind trimmed logs deleted the only copy of a lost commit

Status: fixed

Found by the independent test of suspected bugs at e16199f4.

Symptom: after a reverted disk had made the cluster lose a sale, its holder copied a checkpoint without a backup or a report. By the code, a holder
that lacked the space for the copy deleted its store before any comparison.

Cause: it compared payload counters, which restart with each incarnation, and the reverted site always has a new one.

Fix: each store has a file with the seqnos at which its recent views ended (`ViewHistory`), and a donor sends it after the order state, where earlier
releases ignore it. The joiner keeps its store if its last view ended before its own seqno. If that end is unknown, it keeps it unless all counters
can be compared. It decides before it makes room.

Failed attempts: none was built. Keeping the store whenever a site has restarted would leave a copy and an alert after most state transfers.

Cost: a site that stopped in a view which ended under 0.4.0, or whose donor runs 0.4.0, can keep a needless backup in `data/discarded`, and needs the
space for it.

A site without that file reads the last 16 views from its log, because the first version of this fix, which did not, quarantined the good store of
each site that was down during an upgrade. The case remains if the donor's log was trimmed past that view under 0.4.0.

The independent test of operations at 71122c50 showed that a replica still deleted such a store, since it compared only generations. It now uses the same history, at the same cost.

Tests: `ReturningHolderTest` and `ReplicaTransferTest`.
