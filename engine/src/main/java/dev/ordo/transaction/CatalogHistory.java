package dev.ordo.transaction;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.record.RecordingTransaction;
import dev.ordo.transaction.snapshot.LocalDatabase;

/** Reconstructs the intermediate catalogs of a transaction from its writes. */
final class CatalogHistory {
    private final LocalDatabase database;
    private final BufferedTransaction state;

    CatalogHistory(RecordingTransaction transaction) {
        this.database = transaction.database;
        this.state = new BufferedTransaction(transaction.getSnapshot(), BlockingMode.BLOCKING);
    }

    /** Call it with each write of the transaction, in their order. */
    void applyWrite(Write write) {
        if (write.end() != null || TableWatches.getStorageId(write.key()) >= 0) {
            return;
        }
        byte[] value = write.value();
        if (value == null) {
            state.delete(write.key());
        } else {
            state.put(write.key(), value);
        }
    }

    /** Returns the catalog after the applied writes. The last one must not be that of an object, which precedes its version. */
    Catalog loadCatalog() {
        return database.loadCatalog(state);
    }
}
