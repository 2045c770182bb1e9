# A clock that leads by under 0.4 s makes a restore omit commits

Status: open

Found by the independent test of suspected bugs at e16199f4.

Symptom: beside a clock that led by 0.3 s, `restore --to-time` omitted a commit that was acknowledged 64 ms before the target.

Cause: the search stops at the first entry that began after the target by its origin's clock, unless the leases show that clock to be fast. A small
lead looks like a link's delay.

Fix: none. Choose a later target, or `--to-seqno`.

Failed attempts: none was built. A lease's digest seqno proves a lead without a margin, but only at the leases' interval, which leaves an error of the
same size. Stopping at the median clock would include transactions that began after the target when all clocks are right. An exact result needs the
sites to record their clocks' offsets.

Cost: none.

Test: `TimeSearchTest.slightlyFastClockOmitsNoEarlierEntry`, which is expected to fail.
