# After a burst, one or two sites refuse all of its excess

Status: open for the distribution of refusals; partly fixed for bursts that drain in time

Found by the [fault runs on nine machines](../measurements/release-on-nine-machines.md).

Symptom: after a failover under a burst, one or two sites refused thousands of updates with 53000, and the others none.

Cause: the failover is not needed. In a simulation of five sites with a limited rate of receiving, five kinds of sequencer faults cause no refusal while the burst stays within the capacity. From 112% of the
capacity, the symptom appears, also without a fault. While a batch is overdue, `InFlightLimit` follows the size in flight down to 32 KB, and must then grow again. A site whose batches are overdue more often
than the others' gets a tenth of its rate. Its backlog reaches 1 s, and it refuses all of that at once. The refusals are prompt. The sites in the measurement also lost up to four cores to their hosts;
that they refused for the same reason is inferred.

Most of those refusals were needless. A backlog of 0.8 s counted as an overload at once if one sample had any link delay, such as 6 ms. That rule is meant for slow links.

Fix: that rule needs a link delay above the target of 100 ms, and a run of overdue batches keeps three quarters of the size in flight at its start.

| 16 simulated bursts of 144% | Refusals | Runs with any | Slowest answer |
| --- | --- | --- | --- |
| Before | 17,977 | 15 | 1.8 s |
| The threshold alone | 6,420 | 8 | 2.3 s |
| Both | 3,852 | 5 | 1.9 s |

What remains: each site judges its own backlog, and the sites near the sequencer drain theirs sooner. Equal shares would make those refuse updates that they can commit in time.

Cost: at 198%, a site begins to refuse later, and the slowest answers take about 2 s instead of 1.5 s.

Failed attempts: restoring the limit after a short overdue period. Within the capacity, the slowest answer fell from up to 1.3 s to 0.6 s. Beyond it, more sites refused, and twice as many updates.
Keeping the size in flight without the threshold shortened the answers, and removed no refusal.

Test: `FailoverUnderLoadTest.refusesNothingOfABacklogThatDrains` has the original burst. `sharesTheRefusalsBeyondTheCapacity` has one of 198%, and is expected to fail.
