# One slow clock of two running sites moved a restore's target without a bound

Status: fixed

Found by the independent test of operations at e16199f4.

Symptom: with one site down and one clock 10 s slow, `restore --to-time` included a DELETE that began 6 s after the target.

Cause: `TimeSearch` took a clock for fast if half of the clocks were behind it, also in a tie.

Fix: a tie that changes the result is refused, and the message has the seqno of each half for `--to-seqno`.

Failed attempts: the first version kept a tie for good, so one fast clock and an earlier pause of another site gave a refusal, as the independent test of operations at 71122c50 showed.
A tie now ends once a majority has proven that lead. The earlier leases of a stopped site could break the tie, but not if a clock has jumped since.

Cost: two running sites with one fast clock, for which the result was right, now need `--to-seqno` too.

Tests: `PointInTimeRecoveryTest.refusesTimeOnWhichTwoRunningSitesDisagree` and `returningSiteSettlesADisputeOnlyAgainstAFastClock`.
