package dev.ordo.statemachine.cluster;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.util.ArrayList;
import java.util.List;

/** The sites at which each client reads: a row for each client and site, written at the seqno of the attach. */
public final class AttachmentTable {
    /** One row. */
    public record Attachment(String clientIdentity, int siteId, long attachSeqno) {}

    private AttachmentTable() {}

    /** Returns all rows. */
    public static List<Attachment> readAll(StoreReader state) {
        byte[] prefix = SystemKeys.begin(SystemKeys.ATTACHMENT).toByteArray();
        List<Attachment> attachments = new ArrayList<>();
        try (Cursor rows = state.scan(prefix, SystemKeys.getEnd(SystemKeys.ATTACHMENT), false, BlockingMode.BLOCKING)) {
            while (rows.next()) {
                ByteReader in = new ByteReader(rows.getKey());
                in.skip(prefix.length);
                attachments.add(new Attachment(in.readString(), in.readByte(), rows.getSeqno()));
            }
        }
        return attachments;
    }

    public static void attach(StoreWriter writer, int siteId, Message.Attach attach) {
        writer.put(getKey(attach.clientIdentity(), siteId), new byte[0]);
    }

    /** Returns whether the attachment was removed. */
    public static boolean detach(StoreWriter writer, int siteId, Message.Detach detach) {
        byte[] key = getKey(detach.clientIdentity(), siteId);
        VersionedValue row = writer.get(key, BlockingMode.BLOCKING);
        if (row == null || row.seqno() != detach.attachSeqno()) {
            return false;
        }
        writer.delete(key);
        return true;
    }

    public static void detachAll(StoreWriter writer, int siteId) {
        for (Attachment row : readAll(writer)) {
            if (row.siteId() == siteId) {
                writer.delete(getKey(row.clientIdentity(), siteId));
            }
        }
    }

    private static byte[] getKey(String clientIdentity, int siteId) {
        return SystemKeys.begin(SystemKeys.ATTACHMENT)
                .writeString(clientIdentity)
                .writeByte(siteId)
                .toByteArray();
    }
}
