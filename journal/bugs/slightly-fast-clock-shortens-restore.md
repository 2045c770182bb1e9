# A clock that leads by under 0.4 s made a restore omit commits

Status: fixed

Found by the independent test of suspected bugs at e16199f4.

Symptom: beside a clock that led by 0.3 s, `restore --to-time` omitted a commit that was acknowledged 64 ms before the target.

Cause: the search stopped at the first entry that began after the target by its origin's clock, unless the leases showed a lead of over 150 ms. A smaller
lead looked like a link's delay.

Fix: a lease's digest seqno proves a lead without a margin, since its site had applied that entry before it read its clock. `ClockLeads` takes the lead that
a majority has proven in the last 4 s. `TimeSearch` deducts it from that origin's commits, and ignores its leases. The proof is only as close as the two leases are,
so a site that applies a lease from its future renews at once, at most every second. What stays unproven is one commit latency, within which no clock can be observed.
In entries of 0.4.0, up to a renewal interval of 200 ms stays unproven too.

Failed attempts: none was built. Stopping at the median clock would include transactions that began after the target when all clocks are right.

Cost: up to one more lease a second from a site whose clock is behind another's.

Tests: `TimeSearchTest.slightlyFastClockOmitsNoEarlierEntry` and `commitsOfASlightlyFastSiteEndAtTheTarget`, and `EarlyRenewalTest`.
