package dev.ordo.sql.executor.partition;

import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.executor.Cursor;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.operator.TableScan;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Runs a scan that was planned for one partition on the partition in leafSlot, which has the same layout. */
public final class LeafScan implements Operator {
    private final TableScan template;
    private final int leafSlot;

    /** The position of the scanned index among those of its table, or -1 for rows with a hidden id. */
    private final int indexPosition;

    private final Map<Integer, TableScan> scansByOid = new ConcurrentHashMap<>();

    public LeafScan(TableScan template, int leafSlot, int indexPosition) {
        this.template = template;
        this.leafSlot = leafSlot;
        this.indexPosition = indexPosition;
    }

    @Override
    public Cursor open(Frame frame) {
        return getScan((Table) Objects.requireNonNull(frame.slots[leafSlot])).open(frame);
    }

    TableScan getScan(Table leaf) {
        return scansByOid.computeIfAbsent(
                leaf.oid(),
                _ -> template.withStorage(
                        leaf.storageId(),
                        indexPosition < 0
                                ? leaf.storageId()
                                : leaf.indexes().get(indexPosition).storageId()));
    }

    @Override
    public String describe() {
        return template.describe();
    }
}
