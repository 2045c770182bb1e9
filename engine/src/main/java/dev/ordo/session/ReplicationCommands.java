package dev.ordo.session;

import dev.ordo.changestream.log.StreamLog;
import dev.ordo.changestream.pgoutput.ChangeSender;
import dev.ordo.changestream.pgoutput.ReplicationCommand;
import dev.ordo.changestream.pgoutput.ReplicationCommand.SnapshotAction;
import dev.ordo.changestream.pgoutput.ReplicationParser;
import dev.ordo.changestream.slot.ReplicationSlots;
import dev.ordo.changestream.slot.SlotLease;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.session.block.TransactionBlock;
import dev.ordo.session.context.SessionContext;
import dev.ordo.session.output.Formats;
import dev.ordo.session.output.Suspension;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.type.Lsns;
import dev.ordo.sql.type.Types;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.snapshot.SharedSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Executes the commands of a replication connection. */
@SuppressWarnings("FutureReturnValueIgnored") // A lease whose release is lost ends by itself.
final class ReplicationCommands {
    private final SessionContext context;
    private final TransactionBlock block;
    private final ReplicationSlots slots;
    private final Map<String, SlotLease> temporaryLeasesByName = new HashMap<>();
    private @Nullable String exportedSnapshotName;
    private @Nullable SlotLease streamLease;
    private @Nullable ChangeSender sender;
    private boolean isComplete;

    ReplicationCommands(SessionContext context, TransactionBlock block) {
        this.context = context;
        this.block = block;
        this.slots = context.engine.openSlots(context);
    }

    @Nullable
    ChangeSender getSender() {
        return sender;
    }

    /** Call it for each Query. Returns whether text is for {@link #run}. */
    boolean beginQuery(String text) {
        removeExportedSnapshot();
        isComplete = false;
        return ReplicationParser.isCommand(text);
    }

    /** Executes the command in text. Call it again after each suspension. */
    @Nullable
    Suspension run(String text, BlockingMode mode) {
        if (isComplete) {
            return null;
        } else if (sender != null && !sender.isEndRequested()) {
            return sender.sendChanges(mode);
        } else if (mode == BlockingMode.NON_BLOCKING) {
            return Suspension.WORKER;
        } else if (sender != null) {
            endStream().join();
            context.writer.writeCopyDone();
            context.writer.writeCommandComplete("COPY 0");
            return complete("START_REPLICATION");
        }
        block.checkNotFailed(null);
        context.activity.query = text;
        return switch (ReplicationParser.parseCommand(text)) {
            case ReplicationCommand.IdentifySystem _ -> identifySystem();
            case ReplicationCommand.CreateSlot create -> createSlot(create);
            case ReplicationCommand.DropSlot drop -> dropSlot(drop);
            case ReplicationCommand.StartReplication start -> startStream(start);
        };
    }

    private @Nullable Suspension identifySystem() {
        writeRow(
                List.of("systemid", "timeline", "xlogpos", "dbname"),
                new @Nullable Object[] {"1", "1", Lsns.format(slots.readEndPosition()), Catalog.DATABASE_NAME});
        return complete("IDENTIFY_SYSTEM");
    }

    /** The slot retains changes before the snapshot is taken, and is then moved forward to it. */
    private @Nullable Suspension createSlot(ReplicationCommand.CreateSlot command) {
        if (command.snapshotAction() == SnapshotAction.USE) {
            block.checkInBlock("SNAPSHOT 'use'");
            block.getTransaction().checkNoSnapshot();
        }
        SlotLease lease = slots.createSlot(command.slotName(), command.pluginName(), command.isTemporary());
        try (SharedSnapshot snapshot = slots.acquireSnapshot()) {
            long position = StreamLog.readEndPosition(snapshot);
            slots.storePosition(lease, position);
            if (command.snapshotAction() == SnapshotAction.USE) {
                block.getTransaction().importSnapshot(snapshot);
            } else if (command.snapshotAction() == SnapshotAction.EXPORT) {
                exportedSnapshotName = context.engine.getExportedSnapshots().exportSnapshot(snapshot);
            }
            writeRow(
                    List.of("slot_name", "consistent_point", "snapshot_name", "output_plugin"), new @Nullable Object[] {
                        command.slotName(), Lsns.format(position), exportedSnapshotName, command.pluginName()
                    });
        } finally {
            if (command.isTemporary()) {
                SlotLease expiredLease = temporaryLeasesByName.put(command.slotName(), lease);
                if (expiredLease != null) {
                    expiredLease.releaseSlot();
                }
            } else {
                lease.releaseSlot().join();
            }
        }
        return complete("CREATE_REPLICATION_SLOT");
    }

    private @Nullable Suspension dropSlot(ReplicationCommand.DropSlot command) {
        SlotLease temporaryLease = temporaryLeasesByName.remove(command.slotName());
        if (temporaryLease != null) {
            temporaryLease.releaseSlot().join();
        } else {
            slots.dropSlot(command.slotName(), command.waits());
        }
        return complete("DROP_REPLICATION_SLOT");
    }

    private Suspension startStream(ReplicationCommand.StartReplication command) {
        SlotLease lease = temporaryLeasesByName.get(command.slotName());
        lease = lease != null
                ? slots.acquireTemporarySlot(lease, command.position())
                : slots.acquireSlot(command.slotName(), command.position());
        streamLease = lease;
        sender = new ChangeSender(context, block, slots, lease, command);
        context.writer.writeCopyBothResponse();
        block.output.releaseOutput();
        return Suspension.OUTPUT;
    }

    /** Ends the stream, if there is one. The future completes when other consumers can take its slot. */
    CompletableFuture<?> endStream() {
        SlotLease lease = streamLease;
        streamLease = null;
        sender = null;
        return lease == null || lease.isTemporary() ? Futures.DONE : lease.releaseSlot();
    }

    void handleError() {
        endStream();
    }

    void close() {
        endStream();
        removeExportedSnapshot();
        temporaryLeasesByName.values().forEach(SlotLease::releaseSlot);
    }

    private void removeExportedSnapshot() {
        if (exportedSnapshotName != null) {
            context.engine.getExportedSnapshots().removeSnapshot(exportedSnapshotName);
            exportedSnapshotName = null;
        }
    }

    private void writeRow(List<String> columnNames, @Nullable Object[] values) {
        List<ResultColumn> columns = columnNames.stream()
                .map(name -> new ResultColumn(name, Types.TEXT))
                .toList();
        context.writer.writeRowDescription(columns, Formats.TEXT);
        context.writer.writeDataRow(columns, Formats.TEXT, values, block.valueContext);
    }

    private @Nullable Suspension complete(String tag) {
        isComplete = true;
        context.writer.writeCommandComplete(tag);
        return null;
    }
}
