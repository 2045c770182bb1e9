# Checkouts and the peak on nine machines

## The question

Nine sites and their generator saturate one machine of 32 cores at the peak, and take 16 to 22 of its cores for 4,000 checkouts a second.
It therefore cannot show what limits a site that has 8 cores to itself at 20,000 checkouts a second, or at three times the peak, or whether
the sequencer's timeout of 100 ms causes needless view changes on shared hosts. Nine machines of 8 cores are the smallest cluster that can.
Small data suffices for these questions.

## A void run

No request reached a site: `ordo init` had run without `--set client.listen_address=0.0.0.0`, and the generators used 127.0.0.1. The script had not been tried first, and the
load's failure was seen only after all runs. It cost 31 core-hours, of which about 23 passed before the first command. The question is still open.

## One machine of 32 cores

`measure-local-cluster.sh peak`, three alternating runs at scale 0.1. Every data check passed.

| | `ad6e011f` | `0ab65795` |
| --- | --- | --- |
| Peak: update p99, ms | infinite, 299, 316 | 364, 337, 264 |
| Failed reads, of 3 million | 1,198,913, 601,555, 683,014 | 536,476, 232,340, 187,719 |
| Cores of the sites; steal | 17.2, 16.4, 17.3; 2.56, 1.09, 0.40 | 17.8, 17.0, 17.0; 0.24, 0.35, 0.34 |
| 4,000 checkouts/s: p99, ms | 242, 357, 369 | 1,996, 2,648, 135 |
| A site's apply thread, µs a checkout | 163, 168, 166 | 38, 35, 36 |
| Cores of the sites; steal | 22.3, 21.0, 22.2; 1.03, 0.04, 0.08 | 19.0, 21.7, 16.2; 0.28, 0.02, 0.05 |

A site refused connections in both slow checkout runs. A later run with that symptom logged a null pointer in `IndexLayout.encodeEntry`, which its source cannot produce, and then
differing digests. `91cdf6aa` avoids the JIT pass that we suspect. These runs were not repeated after it.

## Why reads fail on one machine

We suspected the generator, and gave it loops for each site. **The peak still fails, and the sites take more CPU time than in `ad6e011f`.**
These are three alternating runs of the same script without the shop's data, on an otherwise idle AMD EPYC machine of 32 cores.
Each measured 15 s after a warm-up of 25 s, with the generator of `4703b7e6`. Every data check passed.

| | `ad6e011f` | `4703b7e6` |
| --- | --- | --- |
| Update p99, ms | 304, 323, 241 | infinite, 516, 300 |
| Failed updates, of 300,000 | 0, 0, 0 | 7,173, 1,288, 0 |
| Failed reads, of 3 million | 622,560, 889,452, 9,640 | 951,647, 546,494, 501,518 |
| Cores of the sites | 17.1, 16.5, 16.8 | 19.8, 18.3, 18.8 |
| Cores of the generator | 9.1, 9.0, 9.8 | 7.8, 8.5, 8.4 |
| Idle cores; steal | 4.6, 4.9, 4.4; 0.45, 1.64, 0.01 | 3.7, 4.2, 3.9; 0.13, 0.18, 0.02 |
| `client-io`, µs an offered request | 26.5, 26.6, 31.0 | 18.3, 22.0, 21.8 |
| `client-update` | 13.5, 13.3, 13.0 | 12.8, 12.9, 13.1 |
| The C2 compiler | 5.6, 5.5, 5.1 | 17.0, 10.2, 12.0 |
| `protocol` | 7.6, 6.9, 7.6 | 7.6, 7.1, 7.5 |
| All threads, and their kernel time | 77.5, 75.2, 76.2; 23.7, 20.7, 23.3 | 89.8, 83.3, 85.6; 17.6, 20.4, 20.2 |

The machine is over 84% busy or stolen, and the generator notices arrivals 18 to 38 ms late at the p99. Over 90% of the arrivals wait for a
connection. That queue forms in the first seconds of the warm-up and never drains, so reads reach their deadline of 5 s in the generator.
The times are divided by the offered requests, so they understate the cost of an answered read.

The nine compilers still take 2.2 to 3.7 cores after 25 s of load, against 1.2 before, so the run measures code that is not fully compiled.
The 14 largest thread groups leave 14 µs of the total unexplained in the first run of `4703b7e6` and about 10 in the others, against 1 to 2 in `ad6e011f`.
Threads that end between the two samples are missing from the groups. We did not determine which threads those are, nor why there is more to compile. [A later entry](../decisions/inlining.md) does.
