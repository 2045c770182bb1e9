package dev.ordo.changestream.pgoutput;

import dev.ordo.changestream.log.PublicationHistory;
import dev.ordo.changestream.log.StreamLog;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.PublishedTable;
import dev.ordo.sql.type.ValueContext;
import dev.ordo.storage.StoreReader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The encoders of the tables at a sender's position, and which of them the consumer knows. */
final class RelationCache {
    /** Each encoder has its own copy of its table's enums. */
    private static final int MAX_CACHED_LABEL_COUNT = 20_000;

    /** The transaction at transactionStart in the stream of snapshot, whose catalog is catalog. */
    record Source(StoreReader snapshot, Catalog catalog, long transactionStart) {}

    private final ReplicationCommand.StartReplication command;
    private final ValueContext valueContext;
    private final Map<Integer, RelationEncoder> encodersByOid = new HashMap<>();
    private final Set<Integer> describedOids = new HashSet<>();
    private int cachedLabelCount;

    // The state of the current transaction.
    /** By table oid, the position of its last {@link StreamRecord.Definition}. The records could exceed the heap. */
    private final Map<Integer, Long> definitionPositions = new HashMap<>();

    private Map<Integer, String> publicationNamesByOid = Map.of();
    private final Set<Integer> redefinedOids = new HashSet<>();
    private final Set<Integer> previousDefinitionOids = new HashSet<>();

    /** The tables whose encoders hold only for this transaction. */
    private final Set<Integer> transientOids = new HashSet<>();

    RelationCache(ReplicationCommand.StartReplication command, ValueContext valueContext) {
        this.command = command;
        this.valueContext = valueContext;
    }

    void setDefinitionPosition(int tableOid, long position) {
        forgetTable(tableOid);
        definitionPositions.put(tableOid, position);
        transientOids.add(tableOid);
    }

    void setPublicationNames(Map<Integer, String> namesByOid) {
        publicationNamesByOid = namesByOid;
    }

    void handleRedefinition(int tableOid) {
        forgetTable(tableOid);
        redefinedOids.add(tableOid);
    }

    void usePreviousDefinition(int tableOid) {
        previousDefinitionOids.add(tableOid);
        transientOids.add(tableOid);
    }

    void endTransaction() {
        transientOids.forEach(this::forgetTable);
        transientOids.clear();
        definitionPositions.clear();
        publicationNamesByOid = Map.of();
        redefinedOids.clear();
        previousDefinitionOids.clear();
    }

    /** Returns true once for each definition of the table. */
    boolean tryMarkDescribed(int tableOid) {
        return describedOids.add(tableOid);
    }

    /** Returns what the consumer's publications are called at the current record. */
    List<String> resolvePublicationNames(Source source) {
        return PublicationHistory.resolveNames(
                source.snapshot(),
                source.catalog(),
                command.publicationNames(),
                source.transactionStart(),
                publicationNamesByOid);
    }

    RelationEncoder getEncoder(int tableOid, Source source) {
        RelationEncoder encoder = encodersByOid.get(tableOid);
        if (encoder == null) {
            if (cachedLabelCount > MAX_CACHED_LABEL_COUNT) {
                encodersByOid.clear();
                cachedLabelCount = 0;
            }
            encoder = createEncoder(tableOid, source);
            encodersByOid.put(tableOid, encoder);
            cachedLabelCount += encoder.countEnumLabels();
        }
        return encoder;
    }

    private RelationEncoder createEncoder(int tableOid, Source source) {
        PublishedTable table = readTable(tableOid, source);
        boolean sendsWholeOldRows = false;
        // Only net changes follow a redefinition in their transaction.
        if (previousDefinitionOids.contains(tableOid)) {
            PublishedTable previous = StreamLog.readTable(source.snapshot(), tableOid, source.transactionStart());
            table = new PublishedTable(previous.schemaName(), previous.table(), table.memberships(), previous.enums());
        } else if (redefinedOids.contains(tableOid)
                && StreamLog.mayHaveAddedKey(source.snapshot(), table.table(), source.transactionStart())) {
            sendsWholeOldRows = true;
            transientOids.add(tableOid);
        }
        // A recorded commit has the names of its snapshot, and a stored definition has those of the preceding commit.
        List<String> publicationNames = publicationNamesByOid.isEmpty() || definitionPositions.containsKey(tableOid)
                ? resolvePublicationNames(source)
                : PublicationHistory.resolveNames(
                        source.snapshot(),
                        source.catalog(),
                        command.publicationNames(),
                        source.transactionStart() - 1,
                        Map.of());
        return new RelationEncoder(table, publicationNames, command.isBinary(), sendsWholeOldRows, valueContext);
    }

    /** Returns the table at the current record. For net changes, that is the table as their transaction has left it. */
    PublishedTable readTable(int tableOid, Source source) {
        Long position = definitionPositions.get(tableOid);
        if (position != null) {
            return PublishedTable.decode(
                    ((StreamRecord.Definition) StreamLog.readRecord(source.snapshot(), position)).table());
        }
        return StreamLog.readTable(
                source.snapshot(),
                tableOid,
                source.transactionStart() + (previousDefinitionOids.contains(tableOid) ? 1 : 0));
    }

    private void forgetTable(int tableOid) {
        encodersByOid.remove(tableOid);
        describedOids.remove(tableOid);
    }
}
