# On slightly slow links, clients queue and nothing is refused

Status: open by a small margin. The excess is refused, but in one run at 80c28d1 only after 6 s, and the longest wait was 3.1 s

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: with links at 85% of the need, requests waited for up to 11 s in the clients' pools.

Cause: a pool bounds the queue. That stayed within the 125 ms which are tolerated as distance, and within the window even under overload.

Fix: `ClientPools` recognizes a number of pending commits that stays at its peak. If heartbeats show a queue too, that is an overload after 4 s. An overloaded site that has refused nothing for 1 s admits an eighth less for 0.4 s, so that the freed connections empty the pools.

Failed attempts: suspending the tolerance under overload did not help, since overload was never detected, and it would have made a longer route a lasting overload.

Cost: 32 or more connections that saturate the links in a closed loop now get some 53000.

Test: `SlowLinkScenarioTest.refusesTheExcessOfAConnectionPoolOnSlightlySlowLinks`, and `refusesNothingOfAnExhaustedPoolOnLinksThatHaveOnlyBecomeLonger` for the opposite.
