package dev.ordo.statemachine.message;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.engine.NewMembers;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.util.List;
import java.util.stream.Stream;

/**
 * The indexes and constraints that a transaction has completed on its snapshot of one table. {@link dev.ordo.statemachine.evaluation.IndexCatchUp} completes them.
 *
 * @param table the encoded argument of {@link dev.ordo.sql.engine.NewMembers}
 * @param changedKeys the rows that differ between the snapshot and the state at validatedSeqno
 */
public record IndexBuild(byte[] table, long validatedSeqno, List<byte[]> changedKeys) {
    /** Adds the rows that state has at changedKeys to members. */
    public static void addRows(NewMembers members, List<byte[]> changedKeys, StoreReader state) {
        for (byte[] key : changedKeys) {
            VersionedValue row = state.get(key, BlockingMode.BLOCKING);
            if (row != null) {
                members.addRow(key, row.value());
            }
        }
    }

    void encode(ByteWriter out) {
        out.writeSizedBytes(table).writeVarLong(validatedSeqno).writeVarInt(changedKeys.size());
        changedKeys.forEach(out::writeSizedBytes);
    }

    static IndexBuild decode(ByteReader in) {
        return new IndexBuild(
                in.readSizedBytes(),
                in.readVarLong(),
                Stream.generate(in::readSizedBytes).limit(in.readVarInt()).toList());
    }
}
