# The JIT compiler's share of a cold start

**Problem.** With nine sites on one machine, the peak [took more CPU time than in `ad6e011f`](../measurements/checkouts-on-nine-machines.md#why-reads-fail-on-one-machine).

**Cause.** It is the warm-up, and not the compiled code. Two sites with 4,400 updates and 30,000 reads a second had 8 cores of their own, for one run of each build:

| | `ad6e011f` | `e323263d` |
| --- | --- | --- |
| Cores of the sites in the first 23 s | 3.96 | 4.44 |
| In the next 14 s | 2.74 | 2.33 |
| One site's C2 tasks, in `-XX:+LogCompilation` | 2,951 | 3,425 |
| Their duration, s | 40 | 57 |
| Uncommon traps | 644 | 788 |

The added time is spread over storage, SQL, the session and the state machine, so there is simply more hot code. No method has over 1.2 s, and none is recompiled in a loop.
The 104 largest tasks take 25 s, and neighbouring layers of one call chain each become 70 KB of machine code. The threads that the earlier measurement could not attribute were
compiler threads, which the JVM ends when their queue is empty. With those counted, the compilers took 5 to 6 of 32 cores after 25 s of load, against 2.7.

## Options

One site's C2 time in 40 s of load is relative to a site with the defaults, on a crowded machine. Scans are the geometric mean of 12 classes of
`SqlClassBenchmark` on 100,000 rows, side by side. Two sites with the defaults differed by 2% in that mean, and by up to 15% in one class.

| Options | C2 time | Time of scans |
| --- | --- | --- |
| `InlineSmallCode=1000` | 0.73, 0.84 | 1.00, 1.11 |
| `InlineSmallCode=500` | 0.72 | 1.13 |
| `FreqInlineSize=100` | 0.65 | 1.16 |
| `MaxInlineLevel=6`; 7 for the scans | 0.76 | 1.14 |
| `InlineSmallCode=1000`, `FreqInlineSize=200` | 0.65 | 1.10 |
| `InlineSmallCode=1000`, `FreqInlineSize=100` | 0.59 | 1.2, on 200,000 rows |
| The same with 700 and 70, and `MaxInlineLevel=8` | 0.49 | 1.3, on 200,000 rows |
| Fewer loop optimizations, and no type speculation | 0.83 | Not measured alone |

Short statements were not measurably slower with less inlining. We first made the sixth row every site's default, and took that back when we timed the scans.
A site with a machine of its own warms up once, and scans for good. C2 has no such limit for single packages, and a list of methods not to inline would break with each rename.

## Choice

A local cluster with under four cores for each site uses the sixth row. Other sites keep the JVM's defaults, **so they still compile 40% longer than `ad6e011f`**.
These are single runs of the peak on 32 cores, 15 s after a warm-up of 25 s. Every one of them had failed reads and updates.

| Build | Cores of the sites | Compilers, µs a request | Steal |
| --- | --- | --- | --- |
| `ad6e011f` | 17.8 | 12.1 | 1.5 |
| Defaults | 20.1 | 29.4 | 0.7 |
| The same, with 450 connections for reads instead of 119 | 18.9 | 24.0 | 0.0 |
| 1000 and 200 | 16.6 | 6.4 | 1.7 |
| 1000 and 100 | 14.1 | 5.9 | 8.9 |
| The same, with 450 connections | 15.4 | 4.7 | 3.8 |
