package dev.ordo.changestream.recording;

import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.changestream.capture.NetChangeCapture;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.catalog.SchemaEvent;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.certification.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a transaction that the stream would misrepresent before the upgrade to recorded commits is finalized. Until then, sites
 * send a truncation of each table whose storage is replaced, and then the commit's writes under its final schema.
 */
final class NetChangeCheck implements TransactionHistory.Visitor {
    /** Release 0.3.0 starts a rewrite by deleting this key, followed by the old and the new storage id. */
    private static final byte[] REWRITE_PREFIX = {1, 17};

    private final CapturedTables finalTables;
    private final HazardDetector hazards;

    /** The tables of which sites will send a truncation. */
    private final Set<Integer> replacedOids;

    private final Set<Integer> truncatedOids = new HashSet<>();
    private final Set<Integer> rewrittenOids = new HashSet<>();
    private final Set<Integer> orderedStorageIds = new HashSet<>();

    /** The storage ids whose writes have been accepted under the current catalog. */
    private final Set<Integer> checkedStorageIds = new HashSet<>();

    NetChangeCheck(CapturedTables initialTables, CapturedTables finalTables, SchemaHistory schemaHistory) {
        this.finalTables = finalTables;
        this.replacedOids = NetChangeCapture.findReplacedTables(initialTables, finalTables);
        this.hazards = new HazardDetector(schemaHistory, hazard -> {
            if (hazard.formerTableOid() != 0 || initialTables.findTable(hazard.getTableOid()) != null) {
                throw createRefusal(hazard.description());
            }
        });
    }

    /** Returns the events that writes show. The SQL engine of release 0.3.0 has made them, which reports none. */
    static List<ChangeRecorder.PositionedEvent> deriveEvents(List<Write> writes) {
        List<ChangeRecorder.PositionedEvent> events = new ArrayList<>();
        for (int index = 0; index < writes.size(); index++) {
            byte[] key = writes.get(index).key();
            if (Arrays.mismatch(key, REWRITE_PREFIX) == REWRITE_PREFIX.length) {
                ByteReader in = new ByteReader(key, REWRITE_PREFIX.length, 2 * Integer.BYTES);
                events.add(
                        new ChangeRecorder.PositionedEvent(index, new SchemaEvent.Rewrite(in.readInt(), in.readInt())));
            } else if (writes.get(index).end() != null) {
                // The schema change that precedes it shows which table, if any, is truncated.
                events.add(
                        new ChangeRecorder.PositionedEvent(index, new SchemaEvent.Truncation(List.of(), false, false)));
            }
        }
        return events;
    }

    @Override
    public void visitSchemaChange(CapturedTables oldTables, CapturedTables newTables) {
        checkedStorageIds.clear();
        hazards.examineSchemaChange(oldTables, newTables);
        for (int oid : NetChangeCapture.findReplacedTables(oldTables, newTables)) {
            checkSentAlike(newTables.findTable(oid), finalTables.findTable(oid));
            if (oldTables.getCatalog().getTable(oid).storageId()
                    != newTables.getCatalog().getTable(oid).storageId()) {
                truncatedOids.add(oid);
            }
        }
    }

    @Override
    public void visitEvent(SchemaEvent event, CapturedTables tables) {
        if (event instanceof SchemaEvent.Rewrite rewrite) {
            tables.getCatalog().getObjects(Table.class).stream()
                    .filter(table -> table.storageId() == rewrite.newStorageId())
                    .forEach(table -> rewrittenOids.add(table.oid()));
        }
    }

    @Override
    public void visitWrite(Write write, int writeIndex, CapturedTables tables) {
        if (!checkedStorageIds.add(write.getStorageId())) {
            return;
        }
        CapturedTables.Entry entry = tables.findEntry(write);
        CapturedTables.Entry finalEntry = finalTables.findEntry(write);
        checkSentAlike(entry == null ? null : entry.published(), finalEntry == null ? null : finalEntry.published());
        if (finalEntry != null && !replacedOids.contains(finalEntry.getOid())) {
            orderedStorageIds.add(write.getStorageId());
        }
    }

    /** Throws unless a change under the definition table can be sent under finalTable. Null stands for an unpublished table. */
    private static void checkSentAlike(@Nullable PublishedTable table, @Nullable PublishedTable finalTable) {
        if (!describeForConsumers(table).equals(describeForConsumers(finalTable))) {
            PublishedTable published = table != null ? table : Objects.requireNonNull(finalTable);
            throw createRefusal(
                    "Table %s is altered, truncated, dropped or published differently after a change of its rows"
                            .formatted(published.formatName()));
        }
    }

    private static List<?> describeForConsumers(@Nullable PublishedTable published) {
        if (published == null) {
            return List.of();
        }
        Index identity = published.table().findIdentityIndex();
        return List.of(
                published.formatName(),
                published.memberships(),
                published.enums(),
                identity == null ? List.of() : identity.getColumnIds(),
                published.table().columns().stream()
                        .map(column -> List.of(column.id(), column.name(), column.type()))
                        .toList());
    }

    /**
     * Returns the storage whose writes the commit must carry in execution order, because a subscriber checks its unique indexes row
     * by row. Call it after the traversal.
     */
    Set<Integer> getOrderedStorageIds() {
        return orderedStorageIds;
    }

    /** Call it after the traversal. */
    void checkNoRewrite() {
        for (PublishedTable table : finalTables.listTables()) {
            int oid = table.table().oid();
            if (replacedOids.contains(oid) && (rewrittenOids.contains(oid) || !truncatedOids.contains(oid))) {
                throw createRefusal("Table %s is rewritten".formatted(table.formatName()));
            }
        }
    }

    /** Throws if a publication of initialCatalog is renamed. */
    void checkPublicationNames(Catalog initialCatalog) {
        for (Publication old : initialCatalog.getObjects(Publication.class)) {
            if (finalTables.getCatalog().findObject(old.oid()) instanceof Publication current
                    && !current.name().equals(old.name())) {
                throw createRefusal("Publication \"%s\" is renamed".formatted(old.name()));
            }
        }
    }

    private static SqlException createRefusal(String reason) {
        return new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "the change stream cannot carry this migration until the upgrade is finalized")
                .withDetail(reason + ".")
                .withHint("Upgrade all sites, call ordo_finalize_upgrade(), and run the migration again.");
    }
}
