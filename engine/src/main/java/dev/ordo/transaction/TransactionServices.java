package dev.ordo.transaction;

import dev.ordo.coordinator.admission.AdmissionControl;
import dev.ordo.coordinator.consistency.LeaseKeeper;
import dev.ordo.coordinator.contention.SchemaChangeQueue;
import dev.ordo.transaction.commit.Committer;
import dev.ordo.transaction.request.OrphanedRequests;
import dev.ordo.transaction.snapshot.LocalDatabase;
import dev.ordo.transaction.snapshot.ReadAuthority;
import dev.ordo.transaction.snapshot.StateConfirmation;
import dev.ordo.transaction.statement.LongStatements;
import dev.ordo.transaction.statement.StatementEnvironment;

/** What the classes of this package use of their site. The packages below it get only their own part. */
public record TransactionServices(
        StatementEnvironment environment,
        ReadAuthority readAuthority,
        StateConfirmation confirmation,
        LeaseKeeper lease,
        AdmissionControl admission,
        LongStatements longStatements,
        OrphanedRequests orphanedRequests,
        Committer committer,
        SchemaChangeQueue schemaChangeQueue) {
    LocalDatabase getDatabase() {
        return environment.database();
    }

    long getNanoTime() {
        return environment.scheduler().getNanoTime();
    }
}
