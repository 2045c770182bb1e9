# Measurements

## Checks

- [Fault runs at 40 GB](fault-runs-at-full-size.md)
- [What a fault costs its region and the others](faults-by-region.md)
- [Can the checks fail?](planted-bugs.md)
- [Two generated tests, and whether they can fail](generated-tests.md)
- [Independent checks of the fixes of 0.5.0](independent-checks-of-0.5.0.md)
- [An independent check of release 0.4.0](independent-check-of-0.4.0.md)
- [An independent check of row deltas, failover and the upgrade](independent-check-of-row-deltas.md)
- [An independent check of partial replay, failover, storage and builds](independent-check-of-replay-failover-and-builds.md)
- [PostgreSQL's regression suite](postgres-regression-suite.md)
- [Audit of durability, determinism and privileges](audit.md)
- [Review of changed fault tests](fault-test-review.md)
- [Independent check of the upgrade from 0.3.0](independent-check-of-the-upgrade.md)
- [Suspected transaction bugs that broke no promise](suspected-transaction-bugs.md)

## Speed

- [Checkouts and the peak on nine machines](checkouts-on-nine-machines.md)
- [Nine sites on one machine](one-machine.md)
- [Where the time goes at the peak, on 8-core virtual machines](measuring-on-virtual-machines.md)
- [Figures on data that fits in the cache, at 601185d](figures-on-small-data.md)
- [How the cost grows with connections, transaction size and interface](cost-of-size-and-interface.md)
- [Fair runs of the peers](peers.md)
- [Rejoins and restarts on nine machines](rejoin-runs.md)
- [The peak at 40 GB on nine machines](full-size-runs.md)
- [BenchBase: TPC-C and SEATS](benchbase.md)
- [Checkouts of other shapes, their request ids, and the peers](checkouts-of-other-shapes.md)
- [An independent check of locks and request ids](independent-check-of-locks-and-request-ids.md)
- [The CPU cost of the restructuring](cost-of-the-restructuring.md)
- [A baseline for `checkout` and `opening`](checkout-and-opening-baseline.md)
- [The first run of checkouts on nine machines](first-run-of-checkouts-on-nine-machines.md)
- [Releases 0.2.0 and 0.3.0 at 40 GB](earlier-releases-at-40-gb.md)
- [Release 0.4.0 at 40 GB on nine machines](release-on-nine-machines.md)
- [The cost of the fixes of 0.5.0](cost-of-the-fixes-of-0.5.0.md)
- [The CPU time of 0.4.0 on one machine](cpu-time-of-0.4.0.md)
