package dev.ordo.statemachine;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The tables whose rows the current transaction has copied to new storage. Its origin deletes a key that never exists for each. */
public final class CapturedRewrites {
    private static final byte[] PREFIX =
            SystemKeys.begin(SystemKeys.REWRITE_MARKER).toByteArray();

    private final Map<Integer, Boolean> keepsKeysByTableOid = new TreeMap<>();

    CapturedRewrites() {}

    public static byte[] createMarkerKey(int tableOid, boolean keepsKeys) {
        return new ByteWriter()
                .writeBytes(PREFIX)
                .writeInt(tableOid)
                .writeBoolean(keepsKeys)
                .toByteArray();
    }

    void examineWrite(Write write) {
        if (Arrays.mismatch(write.key(), PREFIX) == PREFIX.length) {
            ByteReader in = new ByteReader(write.key(), PREFIX.length, write.key().length - PREFIX.length);
            keepsKeysByTableOid.put(in.readInt(), in.readBoolean());
        }
    }

    /** Returns the records of the marked tables, and forgets those. */
    List<StreamRecord> takeRecords(boolean isTruncatable, int replacedTableCount) {
        List<StreamRecord> records = new ArrayList<>();
        keepsKeysByTableOid.forEach((oid, keepsKeys) ->
                records.add(new StreamRecord.Rewrite(oid, keepsKeys, isTruncatable, replacedTableCount)));
        keepsKeysByTableOid.clear();
        return records;
    }
}
