package dev.ordo.changestream.recording;

import com.google.common.primitives.Ints;
import dev.ordo.changestream.log.StreamKeys;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.statemachine.certification.BufferedTransaction;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.StoreReader;
import org.jspecify.annotations.Nullable;

/**
 * What recorded transactions store for later ones: former names, and the statements of unfinished online changes. These rows
 * change only with the catalog's version, so their reads need no certification. They are deleted with the last slot.
 */
final class SchemaHistory {
    private final BufferedTransaction state;
    private final KeyValueTransaction transaction;

    /** Reads snapshot and its own writes, which it also adds to transaction. */
    SchemaHistory(StoreReader snapshot, KeyValueTransaction transaction) {
        this.state = new BufferedTransaction(snapshot, BlockingMode.BLOCKING);
        this.transaction = transaction;
    }

    /**
     * Returns the oid of the last published table with name, or the id of the last column. Returns 0 if there was none.
     *
     * @param tableOid the table of a column, or 0 for the qualified name of a table
     */
    int findFormerOwner(int tableOid, String name) {
        byte[] value = state.get(StreamKeys.createFormerNameKey(tableOid, name));
        return value == null ? 0 : Ints.fromByteArray(value);
    }

    void putFormerOwner(int tableOid, String name, int ownerId) {
        putRow(StreamKeys.createFormerNameKey(tableOid, name), Ints.toByteArray(ownerId));
    }

    /** Returns null if the change started while no slot existed. */
    StreamRecord.@Nullable Ddl findPendingStatement(int changeOid) {
        byte[] value = state.get(StreamKeys.createPendingStatementKey(changeOid));
        return value == null ? null : (StreamRecord.Ddl) StreamRecord.decode(new ByteReader(value));
    }

    void putPendingStatement(int changeOid, StreamRecord.Ddl statement) {
        ByteWriter out = new ByteWriter();
        statement.encode(out);
        putRow(StreamKeys.createPendingStatementKey(changeOid), out.toByteArray());
    }

    void removePendingStatement(int changeOid) {
        transaction.delete(StreamKeys.createPendingStatementKey(changeOid));
    }

    private void putRow(byte[] key, byte[] value) {
        state.put(key, value);
        transaction.put(key, value);
    }
}
