# On slightly slow links, clients queue and nothing is refused

Status: fixed

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: with links at 85% of the need, requests waited for up to 11 s in the clients' pools.

Cause: a pool bounds the queue. That stayed within the 125 ms which are tolerated as distance, and within the window even under overload.

Fix: `ClientPools` recognizes a number of pending commits that stays at its peak. If heartbeats show a queue too, the wait in the pools can grow by the fraction of their throughput that the delay takes. A possible wait of 1 s is an overload. An overloaded site that has refused nothing for 1 s admits an eighth less for 0.4 s, so that the freed connections empty the pools.

Failed attempts: suspending the tolerance under overload did not help, since overload was never detected, and it would have made a longer route a lasting overload. A fixed 4 s ignored how fast the pools fill, and left waits of 3.1 s.

Cost: 32 or more connections that saturate the links in a closed loop now get some 53000, after about 3 s.

Test: `SlowLinkScenarioTest.refusesTheExcessOfAConnectionPoolOnSlightlySlowLinks`, `refusesBeforeTheQueueOfAConnectionPoolExceedsTheBound`, and `refusesNothingOfAnExhaustedPoolOnLinksThatHaveOnlyBecomeLonger` for the opposite.
