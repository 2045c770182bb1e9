# A restarted site answers late after it reports ready

Status: open for the lease of a site whose core cannot apply the load; fixed for the late answers

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: on one core, with 408 clients that reconnect, answers took 9 and 14 s.

Cause: the site opened all sessions at once, most of them before it had caught up. They share an event loop, whose cold code took milliseconds for each statement
and had a tenth of the core. One pass over them took seconds, and no timeout covers the time before a request is read.

Fix: `ClientEventLoop` opens one session for each poll, so only as fast as it answers them. A started site that is still catching up with a working majority accepts 32 sessions,
and refuses further ones with 57P03, unless they start with `ordo.read_mode = stale`.

Failed attempts: with the pacing alone, the sessions that had moved to the loops for updates starved the logins for over 20 s. A loop now has their priority while logins queue,
but only after the catch-up, from which it took a quarter of the core.

Cost: those refusals, and slower logins at a saturated site. The sessions that connect while a site has no majority are not limited.

Late answers remained at 0.4.0, of up to 3.6 s on one core, and of 3.25 s while all sites restarted. They had three more causes, each a time that no deadline counted.

| Cause | Fix | One core, 400 sessions; steal under 1% |
| --- | --- | --- |
| The cold loop runs 350 updates a second, so a poll over all sessions takes over 1 s. A request waited in its socket for one poll, ran in the next, and was answered after a third | After 20 ms of a poll, the first statements of updates wait in `UpdateBacklog`, in order. That wait counts towards the bound, as the wait for a worker now does, and after 1.5 s it ends with 53000 | The slowest answer after `active` fell from 3.0 to 1.6 s |
| Beside the catch-up, the loop got 4% of the core, on which it loaded the classes of the first statements | Until the site has caught up, a poll that serves a session has the raised priority, for 2 s of CPU time in all. Handshakes beyond 20 ms of a poll wait their turn | The slowest answer before `active` fell from 9.5 to 3.3 s. The turns of the handshakes alone left 5.9 s |
| A statement waited 2.6 s for the first lease, and then ran on cold code | It waits 2 s for that lease, and its answer is due 0.6 s earlier | |

Their cost: those refusals, and 40003 where a commit that had waited for a thread was answered late before.

What remains: a site can briefly lose its lease. The scheduler's statistics show why: the cold commit path fills the core at a raised priority. The engine's timer, which renews the lease, ran for 0.4 s of 13 s and waited for 12 s,
so it now has that priority too. One of two later restarts still lost the lease. The loop with the new sessions starves in the same way. Raising it for 30 s after the catch-up still left an answer of 3.8 s,
and sites behind a restarted bridge fared worse, so that was undone. Equal priorities for all threads lost the lease.

In 100 random faults at 98b4f529, at a load average above 100, a read and an `ordo_resolve_request` at such sites took 3.0 and 5.2 s. The latter
starts its own deadline after the statement's wait, which may have contributed; that was not reproduced.

Test: `UpdateBacklogTest`, `AnswerBoundTest`, `LoginPacingTest` and `EngineSchedulerTest`. `ContentionTest.keepsTheLeaseOfARestartedSiteWhileItsClientsReconnect` models the shortage of CPU, and is expected to fail.
