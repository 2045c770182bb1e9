# Beyond the cores' capacity, a sales opening times out in the clients' pools

Status: open

Found by [the first run of checkouts on nine machines](../measurements/first-run-of-checkouts-on-nine-machines.md), and reproduced at small scale at 670c74d7.

Symptom: most updates fail by the client's timeout, and few get 53000. These are single runs of `ordo bench run --workload opening` for 20 s, on three sites of a busy machine.

| Offered updates/s; cores of the sites | Result |
| --- | --- |
| 2,500; four in all | About 2,400 commits/s, and 3 failures in all |
| 5,000; one each | 1,789 commits/s. Of 46,987 failures, 734 were 53000. Only 145 payments a second committed, since most holds had expired |

In the second run, a separate client at each site got every answer within 2.1 s, without an error, and no site logged a warning.

Cause: the sites' event loops are saturated. `UpdateBacklog` refuses an update after a wait of 1.5 s, but each site's 2,500 connections rarely cause so long a wait.
The excess therefore queues in the clients' pools, where no site sees it, and nearly every request that gets a connection is already late. The order has no queue, so the congestion controller
refuses nothing. Queries are never refused, and queue in the same way.

Fix: none. Give a pool a short timeout for the wait for a connection.

Failed attempts: refusing after 0.1 s once the backlog has stood. The first rule passes the model below. Both were undone, since they add refusals without ending the collapse.

| The backlog stands if | Result |
| --- | --- |
| Each update has waited 0.4 s, for 2 s | In one run of 14 s on warm sites, 99% of the failures were 53000. On sites that had just started, one of three refused nothing, and 22 to 37% were |
| The oldest has waited 0.2 s after each poll, for 3 s | On sites that had just started, two of three refused nothing |

Much of the wait is probably in the later statements of transactions, which bypass the backlog. A limit on the open transactions of a saturated loop was not tried.

Test: `StandingBacklogTest.refusesTheExcessThatAPoolHides` models one loop and its pool, and is expected to fail.
