package dev.ordo.statemachine.cluster;

import dev.ordo.broadcast.entry.Configuration;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.ReplicaHeader;
import dev.ordo.statemachine.version.FormatVersions;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.List;

/**
 * The replicas of the cluster, one row for each id that was ever added.
 *
 * <p>A replica's payloads reach the order through changing sites, so they may be late or reordered. This table restores
 * what the broadcast guarantees to a site: one run at a time has an effect, and its payloads do so in submission order.
 */
public final class ReplicaTable {
    /** Replica ids follow the site ids, and share their byte in the keys of attachments, chunks and locks. */
    public static final int MIN_REPLICA_ID = Configuration.MAX_SITE_ID + 1;

    public static final int MAX_REPLICA_ID = 254;

    private static final int FORMAT_VERSION = 1;

    /**
     * One replica.
     *
     * @param isMember false once it is removed
     * @param isRunning whether the run with runId is admitted. It may then hold a lease, attachments, chunks and locks
     * @param lastSeqno the seqno of the run's last admitted payload, or of its end
     */
    public record Row(int id, boolean isMember, boolean isRunning, long runId, long lastBatchId, long lastSeqno) {}

    private ReplicaTable() {}

    public static boolean isReplicaId(int id) {
        return id >= MIN_REPLICA_ID && id <= MAX_REPLICA_ID;
    }

    /** Returns the row of replicaId, which is no member if it was never added. */
    public static Row readRow(StoreReader state, int replicaId) {
        VersionedValue row = state.get(getKey(replicaId), BlockingMode.BLOCKING);
        return row == null ? new Row(replicaId, false, false, 0, 0, 0) : decodeRow(row.value());
    }

    public static List<Row> readAll(StoreReader state) {
        List<Row> replicas = new ArrayList<>();
        try (Cursor rows = state.scan(getKey(0), SystemKeys.getEnd(SystemKeys.REPLICA), false, BlockingMode.BLOCKING)) {
            while (rows.next()) {
                replicas.add(decodeRow(rows.getValue()));
            }
        }
        return replicas;
    }

    /** Returns whether the payload at seqno takes effect. It starts a run only if it was sent after the last run's end. */
    public static boolean admitPayload(StoreWriter writer, long seqno, ReplicaHeader header, long batchId) {
        Row row = readRow(writer, header.replicaId());
        boolean isAdmitted = row.isMember()
                && (row.isRunning()
                        ? header.runId() == row.runId() && batchId - row.lastBatchId() > 0
                        : header.appliedSeqno() >= row.lastSeqno());
        if (isAdmitted) {
            writeRow(writer, new Row(row.id(), true, true, header.runId(), batchId, seqno));
        }
        return isAdmitted;
    }

    /** Returns whether the membership changed. A removed replica's run ends only after its lease has. */
    public static boolean setMembership(StoreWriter writer, Message.SetReplicaMembership change) {
        Row row = readRow(writer, change.replicaId());
        if (row.isMember() == change.isMember()) {
            return false;
        }
        writeRow(
                writer,
                new Row(row.id(), change.isMember(), row.isRunning(), row.runId(), row.lastBatchId(), row.lastSeqno()));
        return true;
    }

    /** Returns whether the run ended. */
    public static boolean endRun(StoreWriter writer, long seqno, int originId, Message.EndReplicaRun end) {
        Row row = readRow(writer, end.replicaId());
        if (!row.isRunning() || (originId != row.id() && end.lastSeqno() != row.lastSeqno())) {
            return false;
        }
        writeRow(writer, new Row(row.id(), row.isMember(), false, 0, 0, seqno));
        return true;
    }

    private static void writeRow(StoreWriter writer, Row row) {
        ByteWriter out = new ByteWriter().writeByte(FORMAT_VERSION).writeByte(row.id());
        out.writeBoolean(row.isMember()).writeBoolean(row.isRunning());
        out.writeLong(row.runId()).writeLong(row.lastBatchId()).writeLong(row.lastSeqno());
        writer.put(getKey(row.id()), out.toByteArray());
    }

    private static Row decodeRow(byte[] value) {
        ByteReader in = new ByteReader(value);
        FormatVersions.checkVersion("replica row", in.readByte(), FORMAT_VERSION);
        return new Row(in.readByte(), in.readBoolean(), in.readBoolean(), in.readLong(), in.readLong(), in.readLong());
    }

    private static byte[] getKey(int replicaId) {
        return SystemKeys.begin(SystemKeys.REPLICA).writeByte(replicaId).toByteArray();
    }
}
