package dev.ordo.statemachine.request;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.Message;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import dev.ordo.storage.VersionedValue;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The position of a commit in a chain of commits that one session has in flight together. Each but the first succeeds only if its
 * predecessor has. The state holds the last successful link in one of a bounded number of rows. A chain that loses its row to another one
 * fails as after a conflict.
 *
 * @param chainId a random number
 */
public record ChainLink(long chainId, long index) {
    public static final int SECTION_TAG = 9;

    public static @Nullable ChainLink findLink(Message.Commit commit) {
        byte[] section = commit.sections().findSection(SECTION_TAG);
        if (section == null) {
            return null;
        }
        ByteReader in = new ByteReader(section);
        return new ChainLink(in.readLong(), in.readVarLong());
    }

    public ChainLink getSuccessor() {
        return new ChainLink(chainId, index + 1);
    }

    public byte[] encode() {
        return new ByteWriter(24).writeLong(chainId).writeVarLong(index).toByteArray();
    }

    /** Returns the error with which the commit must fail, or null. */
    public @Nullable SqlException findRefusal(StoreReader state) {
        if (index == 0) {
            return null;
        }
        VersionedValue last = state.get(encodeKey(), BlockingMode.BLOCKING);
        return last != null && Arrays.equals(last.value(), new ChainLink(chainId, index - 1).encode())
                ? null
                : new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "transaction aborted: its predecessor in the pipeline has not committed");
    }

    public void recordCommit(StoreWriter writer) {
        writer.put(encodeKey(), encode());
    }

    private byte[] encodeKey() {
        return SystemKeys.begin(SystemKeys.COMMIT_CHAIN)
                .writeShort((int) chainId)
                .toByteArray();
    }
}
