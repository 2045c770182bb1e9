# The link emulator, and nine sites on a small machine

## The emulator

It must add 20 to 80 ms to 72 links without root. Only one design was built: a TCP proxy on one port, which routes each
connection by the site ids in its plaintext preamble. A port for each link would not fit beside the sites' own ports.

Its threads poll every 100 µs, because a selector's timeout has a resolution of a millisecond, and because a sender
then wakes no thread. Unloaded, a commit through it is 3.1 to 3.4 ms above the network delay, the sites' own work
included. At 20,000 updates/s on 32 cores it delivers about 1 ms late in the median and 8 to 17 ms at p99
([the runs](../measurements/one-machine.md)), so tail latency needs separate machines. It carries no datagrams, so local fault tests
never exercise the UDP path between sites.

## The demo on small machines

One run each, on a virtual machine of 8 cores, and pinned to 2 of them:

| | 2 cores | 8 cores |
| --- | --- | --- |
| At first, with (cores - 2) × 400 updates/s, at least 100 | Failed after 174 s: a load transaction got 40003 | Passed at 2,400/s, with p50 200 ms and p99 1,552 ms |
| Now, with (cores - 4) × 250 updates/s, at least 60 | Passes in 159 s at 60/s, with p50 231 ms and p99 351 ms | Passes in 100 s at 1,000/s, with p50 151 ms and p99 310 ms |

Our explanation, not profiled, is that nine optimizing compilers and concurrent collectors starved the sites. These
changes were measured only together, along with the lower rate and the removal of the [warm-up](cold-start.md):

- With fewer cores than sites, each site uses only the C1 compiler and the serial collector.
- With 8 cores or fewer, the emulator polls every 600 µs.
- The loader uses fewer connections and transactions of 2,000 rows, and retries an unknown outcome.

On 2 cores, sites still lose their leases at times; the clients retry, and the checks pass.
