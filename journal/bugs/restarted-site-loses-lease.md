# A restarted site answers late after it reports ready

Status: open; its main cause is fixed

Found by the independent test of recorded shortfalls at 13a8d40.

Symptom: on one core, with 408 clients that reconnect, answers took 9 and 14 s.

Cause: the site opened all sessions at once, most of them before it had caught up. They share an event loop, whose cold code took milliseconds for each statement
and had a tenth of the core. One pass over them took seconds, and no timeout covers the time before a request is read.

Fix: `ClientEventLoop` opens one session for each poll, so only as fast as it answers them. A started site that is still catching up with a working majority accepts 32 sessions,
and refuses further ones with 57P03, unless they start with `ordo.read_mode = stale`.

Failed attempts: with the pacing alone, the sessions that had moved to the loops for updates starved the logins for over 20 s. A loop now has their priority while logins queue,
but only after the catch-up, from which it took a quarter of the core.

Cost: those refusals, and slower logins at a saturated site. The sessions that connect while a site has no majority are not limited.

What remains: on one core, the slowest answer took 2.9 and 2.3 s in two runs. In another, on a busier machine, it took 4.9 s, and the site briefly lost its lease.

The scheduler's statistics show why: the cold commit path fills the core at a raised priority. The engine's timer, which renews the lease, ran for 0.4 s of 13 s and waited for 12 s,
so it now has that priority too. One of two later restarts still lost the lease. The loop with the new sessions starves in the same way. Raising it for 30 s after the catch-up still left an answer of 3.8 s,
and sites behind a restarted bridge fared worse, so that was undone. Equal priorities for all threads lost the lease.

In 100 random faults at 98b4f529, at a load average above 100, a read and an `ordo_resolve_request` at such sites took 3.0 and 5.2 s. The latter
starts its own deadline after the statement's wait, which may have contributed; that was not reproduced.

Test: `LoginPacingTest` and `EngineSchedulerTest`. `ContentionTest.keepsTheLeaseOfARestartedSiteWhileItsClientsReconnect` models the shortage of CPU, and is expected to fail.
