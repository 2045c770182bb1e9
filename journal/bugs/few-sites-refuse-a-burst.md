# After a burst, one or two sites refuse all of its excess

Status: open

Found by the [fault runs on nine machines](../measurements/release-on-nine-machines.md).

Symptom: after a failover under a burst, one or two sites refused thousands of updates with 53000, and the others none.

Cause: the failover is not needed. In a simulation of five sites with a limited rate of receiving, five kinds of sequencer faults cause no refusal while the burst stays within the capacity. From 112% of the
capacity, the symptom appears, also without a fault. While a batch is overdue, `InFlightLimit` follows the size in flight down to 32 KB, and must then grow again. A site whose batches are overdue more often
than the others' gets a tenth of its rate. Its backlog reaches 1 s, and it refuses all of that at once. The refusals are prompt. The sites in the measurement also lost up to four cores to their hosts;
that they refused for the same reason is inferred.

Fix: none. Retry after a pause.

Failed attempts: restoring the limit after a short overdue period. Within the capacity, the slowest answer fell from up to 1.3 s to 0.6 s. Beyond it, more sites refused, and twice as many updates.

Test: `FailoverUnderLoadTest`, whose `sharesTheRefusalsBeyondTheCapacity` is expected to fail.
