package dev.ordo.sql.executor.partition;

import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.type.Types;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The system column {@code tableoid}, as a function of the key of a row. */
public final class TableOid extends Scalar {
    private final int tableOid;
    private final @Nullable PartitionTree tree;

    /** @param tree null unless the table with tableOid is partitioned */
    public TableOid(Scalar rowKey, int tableOid, @Nullable PartitionTree tree) {
        super(Types.OID, tableOid, false, List.of(rowKey));
        this.tableOid = tableOid;
        this.tree = tree;
    }

    @Override
    public @Nullable Object compute(Frame frame) {
        return operands[0].evaluate(frame) instanceof byte[] key
                ? Long.valueOf(tree == null ? tableOid : tree.getTableOfKey(key).oid())
                : null;
    }

    @Override
    public String toString() {
        return "tableoid";
    }
}
