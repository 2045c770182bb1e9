# A site with slow fsyncs lost its lease when another site was added

Status: open for removals, and fixed for additions and promotions. A removal still waits, as [documented](../../docs/internals/broadcast.md#a-slow-disk).

Found by a review of [the fix for takeovers](takeover-of-sequencer-stalls-slow-disk.md) at d8342b12.

Symptom: at a site with fsyncs of 0.9 s, a commit took 1.8 s during `ordo site add`, and the site was `catching_up` for 0.4 s. The new site's promotion stalled it for 1.1 s.

Cause: the apply thread waited at those configurations until the site's own log held them.

Fix: a configuration that only adds a site or a voter is applied once a majority has synced it. The slowest commits then took 0.11 s and 0.16 s.

Failed attempts: none. A removal was left as it is: the records of revoked keys and of the other voters follow from it, and their order against the log was not reviewed.

Cost: none. A removal stalls such a site for up to two of its fsyncs: 1.0 s and 1.5 s in two runs, without an error.

Test: `ApplyPipelineTest.appliesTheAdditionAndPromotionOfASiteBeyondTheLog`, and `appliesTheRemovalOfASiteBeyondTheLog`, which is expected to fail.
