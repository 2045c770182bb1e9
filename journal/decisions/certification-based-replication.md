# What certification-based replication offers, and what Ordo takes

The method is given: a transaction runs optimistically at one site, goes through a total order broadcast, and every
site certifies it alone. This entry records what the family offers and which parts we chose.

Opened for this entry: Galera's documentation pages "Certification-Based Replication" and "Quorum Components"
(codership/documentation at 00bfa1b), and the abstracts of the Défago, Schiper and Urbán survey of total order
broadcast and of "On Statistically Estimated Optimistic Delivery in Wide-Area Total Order Protocols". The paper of
Pedone, Guerraoui and Schiper was not available in full, so what is said of it below is recalled, not confirmed.

| Idea | What it offers | What we take |
| --- | --- | --- |
| Certification (the database state machine) | One broadcast replaces atomic commit. No locks cross the network, so nothing waits and nothing deadlocks | All of it, with the read set in the message. Galera's test looks for primary key conflicts between write sets, which lets write skew and phantoms through. We certify keys, absent keys and ranges |
| Reordering at certification | Fewer aborts for some conflicts | Nothing. Two read-modify-writes of one row conflict in either order, and that is our workload |
| Uniform delivery | What one site delivers, every site that stays up delivers, even if the first one then crashes | The strict form: an entry is delivered when a majority has fsynced it at its final seqno. Delivering on receipt would expose what only a dead site knew |
| Optimistic delivery | Work overlaps the agreement. A LAN orders messages spontaneously; a WAN does not, and needs estimates | The sequencer's proposal is our tentative order. It is wrong only across a view change. We decode and prefetch on it, and expose nothing |
| View synchrony | Sites that move between the same two views deliver the same messages in between | Views are entries in the order, which gives that property. It says nothing about disks, so election and repair follow Raft's rules |
| Primary component | One side of a partition goes on | Not Galera's form, whose quorum is counted against the last primary component and therefore shrinks. Ours is a majority of the fixed configuration, which a durable commit needs |
| Fixed sequencer | Few message delays; only one site's failure stalls commits | Origins send payloads to all, the sequencer sends seqnos, and all sites ack to all: three one-way delays, 66 to 124 ms on the rail matrix |

## The family's weak point

Plain certification commits a row at most once per commit latency: about 10 times a second across this network. A
discrete-event model of 4,000 sales/s on 300 Zipf-distributed rows gave 59% failures after 5 s of retries, and 18 times
as many broadcasts as requests. So the layout provides for replay from the start: a message carries its statements,
and SQL is a pure function of a key-value transaction and a captured context, so the same executor can run again at
the delivered position.

## Layout decisions made with it

| Decision | Alternative | Reason |
| --- | --- | --- |
| One entry is one origin's batch; snapshots are published at entry boundaries | A seqno for each transaction | The protocol's cost then grows with time, not with load |
| The catalog is ordinary keys with one version key that each statement reads | A version for each table | One mechanism: a schema change is a conflict like any other, and replay plans the statement again |
| Statements run on the client's event loop, and restart on a worker if they would block | A thread for each connection | A handoff costs more than a primary key read, and there are 20,000 connections |
| Mutual TLS between sites from the first commit, on loopback too | Adding it later | Every figure then includes it |
