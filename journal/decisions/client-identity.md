# A client without its address

**Problem.** Behind a proxy at each site, one program had several identities, and missed its own commit in 67 of 200 reads.

| Option | Verdict |
| --- | --- |
| Drop the address only if `application_name` is set | Clients without a name would still read wrongly |
| Send the commit's seqno as a parameter status | No proxy or driver carries it to another connection |
| Always drop the address | Chosen: the failure becomes latency instead of a wrong answer, and `ordo_multi_site_clients` shows it |

**The switch.** A session changes its identity only between transactions, because a new identity must attach before it reads. From the finalization, a commit waits for
every attachment with its user and name, whatever the address. So the old attachments count until they expire, without a timer or a migration. On three sites,
proxied clients missed 45 of 135 own commits before the finalization and none of 4,186 in the 70 s after it, and no statement failed.

**Cost.** Nine local sites with the standard delays, `uniform` at 450 updates and 450 reads a second, alternating runs of 15 s. The load average was 92 to 107 on 32 cores,
and the host took 2.5 to 21 s of CPU time in a run, so only the differences are meaningful.

| | Update p50, ms | Update p99, ms |
| --- | --- | --- |
| A name for each site | 134, 119, 112 | 184, 153, 140 |
| One name, `--single-client` | 197, 195, 191 | 240, 243, 235 |
