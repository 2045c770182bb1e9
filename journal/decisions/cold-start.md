# Restarting a site under load

## Problem

After a power loss at the peak, a site needed 20 to 60 s to serve again, and caught up at 0.3 to 1.5 times the live rate,
against a goal of 4. The goal for the first 10 s of service is a p99 of 300 ms. The suspects were the cold JIT compiler,
the pre-touched heap and reconnecting clients.

Unless noted, the figures are from virtual machines of 8 cores with the delay matrix, each with a site and its generator.
Eight sites had `peak` at about 2,200 to 2,500 updates/s and 20,000 to 22,000 reads/s each. A restart is SIGKILL, a
dropped page cache, 3 to 5 s of waiting, and a start.

## Where the 34 s of one restart went

Half of it was the start, mostly before `main`. The site then spent 15 s in the state `catching_up`, while hundreds of
client connections reconnected after each refusal.

### Kept: the heap is allocated in parallel, during recovery

Growing the heap under load stalls every thread, so 0.1.0 started with `-Xms4g -XX:+AlwaysPreTouch`. That is slow with ZGC,
whose heap is a memory file that one thread fills with `fallocate`. `java -version` with a touched heap of 4 GB, on eight
machines, in this order:

| collector | time |
| --- | --- |
| ZGC, on memory that the machine had never used | 17.5 to 22.5 s |
| ZGC, again | 5.7 to 7.1 s |
| Shenandoah | 1.2 to 1.6 s |
| Shenandoah with transparent huge pages | 0.2 to 0.6 s |

Changing the collector looked like the answer, and was not. Generational Shenandoah has an open crash report for JDK 25
(adoptium-support issue 1386). With plain Shenandoah on every other site, those four had a read p99 of 2.6 s or more, and the
four with ZGC 15 to 394 ms; the one log that I read had back-to-back cycles. That was one run, and I did not tune it.

`HeapPrefaulter` keeps ZGC, starts with 128 MB, and reads the memory file's first 4 GB on half of the cores while the site
recovers. The ports open after 4.8 to 6.0 s instead of 7.1 to 7.7 s. In two earlier restarts the old way
took 12 and 15 s. It depends on how ZGC lays out its heap; `HeapPrefaulterTest` fails if that changes.

### Kept: handshakes are paced during the catch-up

With `HandshakeThrottle` alone, that state lasted 7 s instead of 15, and the restart 26 s instead of 34. That is one run
each, on two machines, with a generator that reconnects after each refusal.

PostgreSQL refuses with 57P03 before authentication. Here that would shut out a client that connects and then sets
`ordo.read_mode = stale`, and it would save only SCRAM, whose cost is at the client. The site's cost is TLS, which comes
before any refusal. A delay saves both and changes no answer.

### Kept: a log repair does not give up on a source that answers

In several restarts the log stood still for up to 4 s after the peers had connected. A trace showed that
the repair changed its source two or three times in each of three restarts, and threw away 24 MB of responses each time.
The source counted as late because the cold site itself was slow, and as silent because later ranges from memory overtook
the first one from disk. Both rules are fixed in `LogRepair`. The figures below are from before that fix, which was not
timed.

### Kept: an ahead-of-time cache in the archive

`./ordo package` runs `TrainingRun`, which is generic SQL on three sites, and stores the loaded classes and method
profiles (JEP 483, 514 and 515). It works with ZGC. It adds 57 MB to the installation and about 45 s to the packaging, so
a checkout does not have it. Two traps: the class path must have the same order everywhere, and JDK 25 caches adapters as
machine code for the build machine's CPU, which crashes on another (adoptium-support issue 1507). Those are switched off.

It does not shorten a restart under load measurably. It helps in the first seconds of service.

## Results

Three sites restarted at once, three times, and each ran each build once. The generator keeps its connection after 25006.

| build | start to `active` | entries applied a second, against 4,200 live |
| --- | --- | --- |
| 0.1.0 | 19.6, 19.9, 15.1 s | 13,000, 13,000, 21,000 |
| heap and handshakes | 10.4, 10.5, 12.0 s | 24,000, 22,000, 17,000 |
| and the ahead-of-time cache | 9.9, 11.2, 12.6 s | 25,000, 21,000, 18,000 |

The rate is counted from the first contact with a majority. Larger batches and parallel decoding were not tried: decoding
takes under 1 s of CPU in a restart, applying 3 s, and the optimizing compiler 10 to 17 s.

For the first 10 s, all eight sites restarted, and then got their full load from the first instant. The builds alternated.
A p99 is infinite if more than 1% failed.

| build | update p99, ms | failed updates of 178,000 | read p50, ms |
| --- | --- | --- | --- |
| 0.1.0 | infinite three times | 3,223, 3,816, 3,036 | 2,077, 3,525, 3,117 |
| heap and handshakes | 2,423, 1,812, infinite | 1,774, 651, 3,552 | 3,123, 1,981, 1,806 |
| and the ahead-of-time cache | 3,164, 896, 844 | 0, 0, 0 | 2,701, 1,921, 1,584 |
| warm sites, cold generators (one run) | 475 | 0 | 0.8 |

**The goal of 300 ms is missed.** The machines saturate: a cold site takes 5 cores instead of 2.6, and 1.9 of them are the
compilers. A single restarted site beside warm ones is under 300 ms about 5 s after it is active, once it has worked off the
requests that queued for it.

## Tried: compiler settings

One cold site and its generator, pinned to 5 cores beside another busy process, at 2,222 updates/s and 22,222 reads/s for
10 s. Each setting ran twice on each of seven machines, in rotation. These are the medians of the 14 p99s, in ms.

| setting | updates | reads |
| --- | --- | --- |
| default, with 4 compiler threads | 588 | 3,190 |
| `-XX:CICompilerCount=2` | 545 | 2,030 |
| tier 4 thresholds times 4 | 575 | 3,000 |
| `-XX:Tier3DelayOn=1 -XX:Tier3DelayOff=0` | 588 | 2,920 |

Fewer compiler threads help the reads of a saturated machine. They are not the default, because the catch-up waits for the
same compiler, and that cost was not measured.

## Removed: a warm-up before the SQL port opens

Commit `cf3d3df` has it, as `startup.warm_up`. While the site recovered, three JDBC clients ran generic statements against
a temporary database in the same process. On nine machines of 4 cores, at 6,000 updates/s and 27,000 reads/s, the p99 of
the first 10 s was 1,694 and 1,073 ms with 5 s of it, and 1,661 and 1,944 ms without. It ran only 11,000 to 15,000
statements in that time, and under load it competed with the catch-up. `TrainingRun` uses its statements.

## Class loading, and what ready means

A class-loading log of a start without the cache showed 0.5 s for picocli's inspection of all commands, in each of the launcher's two
JVMs, and 0.8 s for Bouncy Castle, which Netty prefers for PEM keys. The first is gone. Reading the key with the JDK instead gained nothing and was
removed: Netty's server context parses a key of its own when its class loads. Three alternating starts on a very busy machine
opened their ports after 3.9, 4.1 and 4.6 s instead of 4.1, 4.5 and 5.1 s; the later build also had other new code to load.

A lease tolerates a lag of 1.5 s, so a site was ready while it still lagged. `ReadinessGate` waits until it keeps within 100 ms of the
order. Its effect was not measured by itself. The code that serves clients is still cold at that moment.

## At 40 GB and the peak

The [fault runs](../measurements/fault-runs-at-full-size.md) saw restarts of 10 to 60 s. Their logs showed that no site had used the
ahead-of-time cache: a copy had changed the jars' modification times. The launcher now resets them.

These runs had nine machines of 8 cores on busy hosts. A site was killed and started again about 1.5 s later. Its generator
knew no other site, and kept trying. Each row adds to the previous one. The rows restarted different sites, and single
machines differ by 30%, so small steps are within the noise.

| Change | From start to ready, s |
| --- | --- |
| None, with a usable cache | 15.4, 19.4 |
| A flush every 8 s instead of 30, and statements wait for the first lease | 9.0, 10.7, 12.0, 14.6 |
| Rows [compressed singly](value-compression.md), and a search tree over each file's index | 11.2, 12.0, 12.0 |
| That tree is built from arrays, and libraries load beside the store | 12.3, 14.2 |
| A working heap of 2.1 GB instead of 4 | 6.8, 8.8, 10.1, 12.6, 14.6 |
| A log repair requests each range once | 8.3, 10.5, 11.2; on a later build 7.2, 7.3, 8.1 |

| Finding | Evidence | Change |
| --- | --- | --- |
| **A log repair flooded its own link.** The source answered from memory at once, and from the disk a little later. The requester took each overtaken range for lost, and asked for up to 24 MB again every 200 ms. Duplicates counted as silence, so it also changed sources | Fetching 6 s of the log took 1.5 to 6.3 s. In the simulation, 30 MB on a link of 10 MB/s took 7.0 s | Responses leave in request order, and only a later *request's* answer marks one as lost. The simulated case takes under 4.5 s. The earlier fix above had treated a symptom of this |
| Refused statements came back at once | The client loops used 8 to 11 s of CPU before the site was ready | They wait for the first lease within their usual bound: 3 to 4 s of CPU |
| Cold code reads a `MemorySegment` slowly | The index trees took 3.1 s of CPU | 1.7 s |
| Each GB of heap costs about 2 s of page faults on these machines, with huge pages too | The live heap is 270 MB | A smaller working heap |
| Netty initializes Bouncy Castle if it finds it, and its signed classes cannot be cached | 1 to 2 s, on the critical path | It is not on a site's class path |
| Drivers chose a site as soon as it had a lease | A lease permits a lag of 1.5 s | `in_hot_standby` follows readiness |

What remains of 7.5 s is about 3 s until the ports open, 0.6 s of handshakes, 3 s of catching up and 1 s in which the site proves
that it keeps pace. The compilers take 12 to 15 of the 34 to 40 s of CPU.

**The goal of 300 ms from readiness is met only as the site measures it, and not always.** Its commit p99 was 227, 211 and 323 ms in the first
second, and at most 251 ms in the next nine. The generator holds 5 s of arrivals for a site that is down, and counts their wait. The
machine has about two spare cores, so it worked that queue off in 8 to 10 s for updates, and in 16 to 24 s for reads. A site cannot see
that queue, and a later readiness would miss the other goal.

### Tried: other collectors

| Collector, with transparent huge pages | Restart | Why not |
| --- | --- | --- |
| G1 | 8.1 and 9.8 s, beside 12.5 s with ZGC at another site. The cache can hold its lambdas | Pauses of 9 to 70 ms about once a second, against a goal of 5 ms for reads |
| Generational Shenandoah | | Its one site lost its lease again and again, before any restart. The cause was not found |

`-XX:-AOTClassLinking` saved 0.2 s of the starting thread's CPU on a very busy machine, and was not pursued.
