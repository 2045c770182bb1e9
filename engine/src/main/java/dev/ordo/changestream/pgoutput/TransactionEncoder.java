package dev.ordo.changestream.pgoutput;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ordo.changestream.log.SlotTable;
import dev.ordo.changestream.log.StreamLog;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.catalog.SchemaEvent;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.type.DateTimes;
import dev.ordo.sql.type.ValueContext;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Turns consecutive parts of the {@link StreamLog} into the pgoutput messages of one consumer. */
final class TransactionEncoder {
    private static final String DDL_PREFIX = "ordo.ddl";
    private static final long FIRST_NORMAL_XID = 3;
    private static final int TRUNCATE_CASCADE = 1;
    private static final int TRUNCATE_RESTART_IDENTITY = 2;

    private final ReplicationCommand.StartReplication command;
    private final Consumer<ByteWriter> output;
    private final RelationCache relations;
    private ByteWriter message = new ByteWriter();

    /** The position of the last record that was sent. A part is read again after a wait for memory. */
    private long recordPosition;

    // The state of the current transaction.
    private boolean hasSentBegin;
    private @Nullable NetChangeTranslator netChanges;

    /** The content of each CopyData goes to output, which must not keep it. */
    TransactionEncoder(
            ReplicationCommand.StartReplication command, ValueContext valueContext, Consumer<ByteWriter> output) {
        this.command = command;
        this.output = output;
        this.relations = new RelationCache(command, valueContext);
    }

    /**
     * Sends the records of part that it has not sent yet. Throws 55000 at a stop after which slot has not been resumed.
     *
     * @param memoryReserver gets the heap that a message needs, before it is allocated, and may throw
     */
    void encodePart(
            StreamLog.Part part, RelationCache.Source source, SlotTable.Slot slot, LongConsumer memoryReserver) {
        while (part.records().hasRemaining()) {
            long position = part.getRecordPosition();
            StreamRecord stored = StreamRecord.decode(part.records());
            if (position <= recordPosition) {
                continue;
            }
            if (netChanges == null && stored instanceof StreamRecord.NetChangeMarker) {
                netChanges = new NetChangeTranslator(relations);
            }
            switch (netChanges == null ? stored : netChanges.translateRecord(stored, source)) {
                case null -> {}
                case StreamRecord.RowChange change -> {
                    RelationEncoder encoder = prepareTable(change.tableOid(), change.operation(), part, source);
                    if (encoder != null) {
                        encoder.encodeChange(change, beginMessage(position), memoryReserver);
                        output.accept(message);
                    }
                }
                case StreamRecord.Truncation truncation -> encodeTruncation(truncation, position, part, source);
                case StreamRecord.Redefinition(int tableOid) -> relations.handleRedefinition(tableOid);
                case StreamRecord.Definition definition ->
                    relations.setDefinitionPosition(definition.tableOid(), position);
                case StreamRecord.PublicationNames names -> relations.setPublicationNames(names.namesByOid());
                case StreamRecord.Ddl ddl -> {
                    if (command.sendsDdl()) {
                        memoryReserver.accept(RelationEncoder.OUTPUT_COPY_COUNT
                                * EncodedSizes.estimateBytes(ddl.statement().text()));
                        encodeDdl(ddl.statement(), position, part, source);
                    }
                }
                case StreamRecord.Stop stop -> {
                    if (command.stopsAtDdl() && position > slot.resumedPosition()) {
                        StopErrors.throwIfConcerned(
                                stop, relations.resolvePublicationNames(source), slot.name(), position);
                    }
                }
                case StreamRecord.NetChangeMarker marker ->
                    throw new IllegalStateException("untranslated marker=" + marker);
            }
            recordPosition = position;
        }
        if (part.isLast()) {
            endTransaction(part);
        }
    }

    /** Frees the buffer of the largest message. */
    void releaseBuffer() {
        message = new ByteWriter();
    }

    private void endTransaction(StreamLog.Part lastPart) {
        if (hasSentBegin) {
            long endPosition = lastPart.endPosition();
            beginMessage(endPosition).writeByte('C').writeByte(0).writeLong(endPosition - 1);
            output.accept(message.writeLong(endPosition).writeLong(lastPart.timestamp()));
        }
        hasSentBegin = false;
        netChanges = null;
        relations.endTransaction();
    }

    private void encodeTruncation(
            StreamRecord.Truncation truncation, long position, StreamLog.Part part, RelationCache.Source source) {
        List<Integer> publishedOids = truncation.tableOids().stream()
                .filter(oid -> prepareTable(oid, Publication.Operation.TRUNCATE, part, source) != null)
                .toList();
        if (!publishedOids.isEmpty()) {
            beginMessage(position).writeByte('T').writeInt(publishedOids.size());
            message.writeByte((truncation.cascades() ? TRUNCATE_CASCADE : 0)
                    | (truncation.restartsIdentity() ? TRUNCATE_RESTART_IDENTITY : 0));
            publishedOids.forEach(message::writeInt);
            output.accept(message);
        }
    }

    /** Sends a transactional logical message. */
    private void encodeDdl(
            SchemaEvent.StatementStart statement, long position, StreamLog.Part part, RelationCache.Source source) {
        ObjectNode event = JsonNodeFactory.instance
                .objectNode()
                .put("tag", statement.commandTag())
                .put("statement", statement.text())
                .put("role", statement.roleName());
        statement.searchPath().forEach(event.putArray("search_path")::add);
        byte[] content = event.toString().getBytes(StandardCharsets.UTF_8);
        beginTransaction(part, source);
        beginMessage(position)
                .writeByte('M')
                .writeBoolean(true)
                .writeLong(position)
                .writeUtf8(DDL_PREFIX)
                .writeByte(0);
        output.accept(message.writeInt(content.length).writeBytes(content));
    }

    /** Returns null unless the consumer gets operation on the table. Otherwise it sends what must precede that. */
    private @Nullable RelationEncoder prepareTable(
            int tableOid, Publication.Operation operation, StreamLog.Part part, RelationCache.Source source) {
        RelationEncoder encoder = relations.getEncoder(tableOid, source);
        if (!encoder.isPublished(operation)) {
            return null;
        }
        beginTransaction(part, source);
        if (relations.tryMarkDescribed(tableOid)) {
            encoder.encodeDefinition()
                    .forEach(definition -> output.accept(beginMessage(0).writeBytes(definition.toByteArray())));
        }
        return encoder;
    }

    /** Sends Begin, unless it has done so for the transaction of part. */
    private void beginTransaction(StreamLog.Part part, RelationCache.Source source) {
        if (!hasSentBegin) {
            hasSentBegin = true;
            long commitPosition = StreamLog.findTransactionEnd(source.snapshot(), part) - 1;
            int xid = (int) (FIRST_NORMAL_XID + commitPosition % ((1L << Integer.SIZE) - FIRST_NORMAL_XID));
            beginMessage(part.transactionStart() + 1).writeByte('B').writeLong(commitPosition);
            output.accept(message.writeLong(part.timestamp()).writeInt(xid));
        }
    }

    /** Starts an XLogData. */
    private ByteWriter beginMessage(long position) {
        message.truncate(0);
        return message.writeByte('w')
                .writeLong(position)
                .writeLong(position)
                .writeLong(DateTimes.fromInstant(Instant.now()));
    }
}
