# One site with capped links delays the others

Status: fixed

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: other sites answered after more than 1 s, or with errors.

Cause: a payload of the slow site can reach the sequencer long before a follower. The follower took it for queued and waited. Lost datagrams of that one peer also held all of its repairs back for 2 s.

Fix: retransmissions count only if every majority has them. `SlowOrigins` finds an origin that alone is late, and its payloads are fetched from another peer.

Failed attempts: fetching from any origin that alone is late kept `TrafficScenarioTest`'s queues from draining. On equally slow links, only the sequencer's payloads are late.

Cost: none known.

Test: `SlowLinkScenarioTest.waitsForNoSingleSlowOrigin`. Equal caps on all links of the site do not show it.
