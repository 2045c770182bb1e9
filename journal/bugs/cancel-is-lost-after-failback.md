# Behind HAProxy, cancel requests were lost after a site had returned

Status: fixed

Found by the independent test of clients at e16199f4.

Symptom: a statement at the backup site ran to its end although it was canceled.

Cause: a cancel request is a new connection, which went to the first site. That site knew only its own sessions.

Fix: it forwards the request to the site that the process id names, and closes the connection once that site has confirmed it, or after a timeout. A site of
0.4.0 ignores the new message. A request for a replica's session takes the route of the progress reports.

Failed attempts: none.

Cost: a new message between sites, of which a site has at most 256 pending.

Test: `CancelForwarderTest`, `ReplicaCancelTest`.
