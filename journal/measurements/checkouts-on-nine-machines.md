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
