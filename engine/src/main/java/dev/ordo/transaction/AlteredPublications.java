package dev.ordo.transaction;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.RewriteMarker;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.certification.TableWatches;
import dev.ordo.statemachine.certification.Write;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.commit.HeapLimit;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The stream filters a transaction by its final publications. This refuses one with a change that was filtered otherwise at its time. */
final class AlteredPublications {
    /** A consumer of oldPublication continues with publication, which has its oid or its name. */
    private record Alteration(Publication oldPublication, Publication publication) {}

    private final RecordingTransaction transaction;
    private final Catalog newCatalog;
    private final List<Alteration> alterations = new ArrayList<>();
    private final Map<Integer, Integer> tableOidsByStorageId = new HashMap<>();

    /** Whether each written row exists after the writes that have been examined. */
    private final Map<byte[], Boolean> existenceByKey = new TreeMap<>(Arrays::compareUnsigned);

    /** The catalog of the last examined write. */
    private Catalog currentCatalog;

    AlteredPublications(RecordingTransaction transaction, Catalog oldCatalog, Catalog newCatalog) {
        this.transaction = transaction;
        this.newCatalog = newCatalog;
        this.currentCatalog = oldCatalog;
        for (Publication publication : newCatalog.getObjects(Publication.class)) {
            if (transaction.isWritten(CatalogKeys.encodeObjectKey(publication.oid()))) {
                oldCatalog.getObjects(Publication.class).stream()
                        .filter(old ->
                                old.oid() == publication.oid() || old.name().equals(publication.name()))
                        .forEach(old -> alterations.add(new Alteration(old, publication)));
            }
        }
    }

    /** Throws 0A000 if a slot exists, and a consumer would miss a published change or get an unpublished one. */
    void checkWrites() {
        if (alterations.isEmpty()) {
            return;
        }
        indexTables();
        CatalogHistory history = new CatalogHistory(transaction);
        RewriteMarker rewrite = null;
        for (Write write : transaction.getWrites(0, transaction.getWriteCount())) {
            int storageId = TableWatches.getStorageId(write.key());
            history.applyWrite(write);
            if (rewrite != null) {
                // The copies of a rewrite are no changes of rows.
                if (write.end() != null && storageId == rewrite.oldStorageId()) {
                    rewrite = null;
                }
            } else if (storageId >= 0) {
                advanceCatalog(history.loadCatalog());
                SqlException refusal = findRefusal(write, storageId);
                if (refusal != null) {
                    if (HeapLimit.requireNoSlot(transaction)) {
                        return;
                    }
                    throw refusal;
                }
            } else {
                rewrite = RewriteMarker.decodeKey(write.key());
                if (rewrite != null) {
                    advanceCatalog(history.loadCatalog());
                }
            }
        }
    }

    private void advanceCatalog(Catalog catalog) {
        if (!catalog.getVersion().equals(currentCatalog.getVersion())) {
            currentCatalog = catalog;
            indexTables();
        }
    }

    /** Keeps the replaced storage ids, because a truncation may delete the rows after it has changed the catalog. */
    private void indexTables() {
        currentCatalog
                .getObjects(Table.class)
                .forEach(table -> tableOidsByStorageId.put(table.storageId(), table.oid()));
    }

    private @Nullable SqlException findRefusal(Write write, int storageId) {
        Integer tableOid = tableOidsByStorageId.get(storageId);
        if (tableOid == null || !(newCatalog.findObject(tableOid) instanceof Table table)) {
            return null;
        }
        Publication.Operation operation = classifyWrite(write);
        for (Alteration alteration : alterations) {
            Publication current = findCurrentPublication(alteration);
            if (current == null) {
                continue;
            }
            boolean wasPublished = isPublished(current, tableOid, operation);
            // A subscriber ignores a table that is new in its publication, until it has copied it.
            if (wasPublished != isPublished(alteration.publication, tableOid, operation)
                    && (wasPublished || hasTable(alteration.oldPublication, tableOid))) {
                return SqlException.unsupported(
                                "a change of table \"%s\" that publication \"%s\" %s later in the same transaction"
                                        .formatted(
                                                table.name(),
                                                alteration.publication.name(),
                                                wasPublished ? "omits" : "includes"))
                        .withHint("Alter the publication in another transaction.");
            }
        }
        return null;
    }

    private @Nullable Publication findCurrentPublication(Alteration alteration) {
        if (currentCatalog.findObject(alteration.publication.oid()) instanceof Publication publication) {
            return publication;
        }
        return currentCatalog.findObject(alteration.oldPublication.oid()) instanceof Publication old ? old : null;
    }

    private Publication.Operation classifyWrite(Write write) {
        if (write.end() != null) {
            return Publication.Operation.TRUNCATE;
        }
        Boolean existed = existenceByKey.put(write.key(), write.value() != null);
        if (write.value() == null) {
            return Publication.Operation.DELETE;
        }
        return (existed == null ? transaction.getSnapshot().get(write.key(), BlockingMode.BLOCKING) != null : existed)
                ? Publication.Operation.UPDATE
                : Publication.Operation.INSERT;
    }

    private static boolean isPublished(Publication publication, int tableOid, Publication.Operation operation) {
        return hasTable(publication, tableOid) && publication.operations().contains(operation);
    }

    private static boolean hasTable(Publication publication, int tableOid) {
        return publication.hasAllTables() || publication.tableOids().contains(tableOid);
    }
}
