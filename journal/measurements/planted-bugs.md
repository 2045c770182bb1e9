# Can the checks fail?

Each bug was a temporary patch of the production code, applied alone. It then ran under the seeds of `./ordo test`: 3,000
of the broadcast simulation, or 1,000 of the database simulation. The counts are the seeds that failed that check first.

| planted bug | check that caught it | seeds |
| --- | --- | --- |
| Deliver before a majority has acked | DurableMajority | 2,853 |
| Ack before the fsync | DurableMajority | 2,123 |
| Add up acks of different views | DurableMajority; PrefixOrder; the production assertion on stable logs | 256; 138; 5 |
| Ack an older view after voting | PrefixOrder | 8 |
| Vote with an empty disk | SequencerCompleteness | 6 |
| Rejoin before the entry is stable | SequencerCompleteness | 22 |
| Vote before the fsync | LogMatching | 5 |
| Vote twice in a view | LogMatching; OneSequencerPerView | 25; 1 |
| Vote for an older log | SequencerCompleteness | 11 |
| Keep the durable seqno after a truncation | DurableMajority | 77 |
| Adopt a peer's stable seqno without log matching | PrefixOrder | 249 |
| Order a resubmitted payload again | NoDuplicates; the production assertion | 1,283; 6 |
| Repair from a log of an older view | **No seed.** `RaceTest` | 0 |
| Omit ranges from certification | Serializability; PrefixRead; the replay oracle | 869; 27; over 80 |
| Replay ignores the results that the client has received | Serializability | 702 |
| Acknowledge before the client's other sites have applied | OwnCommits | 452 |
| Count a lease from its delivery, not from its sending | NoUnmarkedStaleRead; OwnCommits | 12; 6 |
| Do not check the request id at delivery | AtMostOnce | 44 |

The repair bug needs a response from the old view that arrives after the new view's first entry, inside one repair. The
simulation missed it, so that interleaving became a scripted test, which fails with the patch. spin finds the same mistake
in the model.

Four of the election bugs fail fewer than 12 of 3,000 seeds. Fewer seeds in CI would let them through.

An attempt to plant the mistake of figure 8 in the Raft paper (ack an older view's entry in the current view) produced only
liveness failures, so it proves nothing about the safety checks. That rule is covered by the model check alone.

The model has its own eleven removed rules, as `BUG_` macros, and `ModelCheckTest` expects a violation for each.

## Escrow columns in the history checker

A counter's value does not say which commits it holds. So each checkout also appends to a list, and the checker adds the
differences in that list's order. Each bug ran once, for 12 s on three real sites. Without a bug, all checks passed, and 70
checkouts committed after a change of their counter.

| planted bug | violations |
| --- | --- |
| Replay stores the written value instead of adding its difference | 24 `ESCROW_SUM`, 37 `ESCROW_BOUND`, 162 `ESCROW_READ` |
| Replay skips CHECK constraints | 14 `ESCROW_BOUND`, 15 `UNEXPECTED_ERROR` |
