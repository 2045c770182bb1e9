# Point-in-time recovery from the order

A mistaken DELETE reached all sites, and a backup restored only its own moment. The archive holds the order, for the reasons in
[replicas.md](replicas.md). The options below were reasoned; only the chosen ones were built.

| Question | Options | Choice |
| --- | --- | --- |
| Who archives | One elected site, with a handover; or each site that is configured to | Each. Seqnos are equal everywhere, so the restore merges the copies, and no handover can fail |
| What a time means | The archiver's clock, which is wrong while it catches up; the ordered time, which trails by a lease interval and so could include the DELETE; or the first message that was created after it | The last. A commit that was acknowledged before that time precedes such a message in the order |
| How to verify | Digests that the archiver stores; or those in the sites' leases | The leases, which are in the order already. They trail, so the restore applies further entries without publishing them, until one confirms the target |
| A restore without a target | Stop at the archive's end; or refuse | Refuse. A damaged last file looks like a torn one, so commits would be lost silently |

On a shared, busy 32-core virtual machine, the archiver's thread took 0.006 cores at 3,000 updates a second. After that run, a DELETE
removed all 180,200 bookings. `ordo cluster start --restore ... --to-time` applied about 50,000 entries, and served all 180,200
after 26 s.
