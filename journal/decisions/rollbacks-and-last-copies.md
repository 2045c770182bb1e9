# Rolled-back disks, clones and the last good copy

## Problem

An audit sold a seat twice by restoring a site with `cp -a copy/. data/`, and again by reusing an `ordo init` directory. It
also made `ordo verify` overwrite the only correct site, because a wiped site had copied the wrong one and voted with it.

## Restores in place

Birth times do not change when a file is overwritten. The options:

| option | verdict |
| --- | --- |
| Compare change times | `chown -R`, which container entry points run at every start, changes them too. All sites would be suspect after an outage |
| Rotate a token file every second | Misses the audit's case, in which the copy is milliseconds older than the sale |
| Put the log position into a file's name | Kept. An overwriting restore leaves the later name; a deleting one recreates the file with a new birth time |

The rename runs on its own thread, because it may wait for the file system's journal, which the log avoids by design. It has its
own directory: `cp` lists a directory before it copies the large segments, and fails on a name that has vanished meanwhile. None
of the rejected options was built. The name also carries the applied position, so a restarted site knows which entries were stable.

## What peers know

A heartbeat now names the destination's last incarnation in the sender's log. Comparing it with the site's own log is not
enough: a run can be admitted and crash before it has that entry. So the disk lists its incarnations. The seeded simulation
found no false suspicion that blocked a cluster in its 3,000 seeds.

The wait for absent voters ends when any peer has run for 10 s. So a restart beside a survivor costs nothing, and a total outage
costs 10 s once. It first applied to new clusters too, and added 10 s to every test that starts two of three sites.

Two stable histories used to halt the sites that noticed, which were the working majority. Now the one that ends in the earlier
view yields, as it already did after a forced reconfiguration, and keeps its rows.

## Who may outvote whom

A store records the site that it was copied from, and a verification counts distinct origins. That prevents the wrong verdict, but
with three sites it leaves one against one. A checksum of all rows, kept up to date by each write, would let a site judge itself; it
needs the old value of every blind write and range deletion on the apply thread, so it was not built. The store instead records
RocksDB's sequence number of its own last write, which exposes rows that another program wrote, and nothing else.

Digests cannot show that the others agree, because each site reports its digest at a different seqno. A mismatch therefore only
stops the site and starts a verification. A repair takes one scan longer, and there is one rule for discarding instead of two.

## Clones

Letting the newest connection win made two processes replace each other for ever. The first now keeps the id. In the audit's script
the original committed 1,260 of 1,260 updates beside its clone, on a shared and busy machine.

## The model

With three sites, the candidate that holds a forgotten vote is in every majority that readmits the voter. `spec/election.pml` has
five. It confirms the rule, and refutes the tempting shortcut of asking a majority for its view number.
