package dev.ordo.transaction.request;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.coordinator.commit.RequestReceipt;
import dev.ordo.coordinator.commit.Submitter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import dev.ordo.statemachine.version.ClusterVersion;
import dev.ordo.transaction.snapshot.LocalDatabase;

/** Sends the changes that a client requests outside its transaction through the order. Thread-safe. */
public record AdministrativeChanges(int siteId, LocalDatabase database, Scheduler scheduler, Submitter submitter) {
    /** Waits for the outcome of change. It throws 40003, with a request id, if change may still be applied. */
    public Outcome applyChange(Message change) {
        int clusterVersion = database.getClusterVersion();
        Message message = clusterVersion >= ClusterVersion.GENERATED_REQUEST_IDS
                ? new Message.IdentifiedChange(
                        scheduler.getWallClockMicros(), database.store.getPublishedSeqno(), change)
                : change;
        Submitter.Delivery delivery = submitter.submit(message).join();
        if (delivery instanceof Submitter.TimedOut) {
            RequestReceipt receipt = new RequestReceipt(null, clusterVersion);
            receipt.recordDelivery(message, siteId, delivery);
            throw receipt.addRequestId(new SqlException(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    "the outcome of the change is unknown: this site could not reach a majority in time"));
        }
        return Futures.getOutcome(delivery);
    }
}
