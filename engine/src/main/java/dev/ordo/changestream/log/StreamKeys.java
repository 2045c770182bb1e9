package dev.ordo.changestream.log;

import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.keyspace.SystemKeys;
import java.util.Arrays;

/** The keys that the origin of a recorded commit writes. */
public final class StreamKeys {
    private static final int FRAGMENT = 0;
    private static final int FORMER_NAME = 1;
    private static final int PENDING_STATEMENT = 2;
    private static final int FORMER_PUBLICATIONS = 3;

    private static final byte[] FRAGMENT_PREFIX = beginKey(FRAGMENT).toByteArray();

    private StreamKeys() {}

    /** Returns the key of one of the {@link RecordFragments}. It orders them in a write set, and is never stored. */
    static byte[] createFragmentKey(int sectionIndex, int fragmentIndex) {
        return beginKey(FRAGMENT)
                .writeByte(sectionIndex)
                .writeInt(fragmentIndex)
                .toByteArray();
    }

    public static boolean isFragmentKey(byte[] key) {
        return key[0] == FRAGMENT_PREFIX[0] && Arrays.mismatch(key, FRAGMENT_PREFIX) == FRAGMENT_PREFIX.length;
    }

    public static byte[] createFormerNameKey(int tableOid, String name) {
        return beginKey(FORMER_NAME).writeInt(tableOid).writeUtf8(name).toByteArray();
    }

    public static byte[] createPendingStatementKey(int changeOid) {
        return beginKey(PENDING_STATEMENT).writeInt(changeOid).toByteArray();
    }

    public static byte[] createFormerPublicationsKey(int tableOid) {
        return beginKey(FORMER_PUBLICATIONS).writeInt(tableOid).toByteArray();
    }

    private static ByteWriter beginKey(int kind) {
        return SystemKeys.begin(SystemKeys.STREAM_RECORDING).writeByte(kind);
    }
}
