package dev.ordo.sql.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table. Its rows are stored under {@code storageId}, keyed by the clustered index, or by a
 * hidden row id if there is none. A primary key that was added to a large table is not clustered.
 *
 * @param lastColumnId the highest column id ever assigned
 * @param indexes all indexes, the clustered one included, in order of creation
 */
public record Table(
        ObjectHeader header,
        int storageId,
        int lastColumnId,
        List<Column> columns,
        List<Index> indexes,
        List<CheckConstraint> checks,
        List<ForeignKey> foreignKeys)
        implements Relation {

    /** Returns the index whose key is the key of the rows, or null if that is a hidden row id. */
    public @Nullable Index findClusteredIndex() {
        for (Index index : indexes) {
            if (isClustered(index)) {
                return index;
            }
        }
        return null;
    }

    /** Returns whether {@code index} is the rows themselves, and so has no entries of its own. */
    public boolean isClustered(Index index) {
        return index.storageId() == storageId;
    }

    /** Returns the primary key, or null. */
    public @Nullable Index findPrimaryKey() {
        for (Index index : indexes) {
            if (index.kind() == Index.Kind.PRIMARY_KEY && index.isReadable()) {
                return index;
            }
        }
        return null;
    }

    /** Returns the index with {@code indexOid}. */
    public Index getIndex(int indexOid) {
        for (Index index : indexes) {
            if (index.oid() == indexOid) {
                return index;
            }
        }
        throw new IllegalArgumentException("table=%s has no indexOid=%d".formatted(name(), indexOid));
    }

    @Override
    public Table withHeader(ObjectHeader newHeader) {
        return new Table(newHeader, storageId, lastColumnId, columns, indexes, checks, foreignKeys);
    }

    public Table withStorage(int newStorageId, List<Index> newIndexes) {
        return new Table(header, newStorageId, lastColumnId, columns, newIndexes, checks, foreignKeys);
    }

    public Table withColumns(List<Column> newColumns) {
        int newLastColumnId = newColumns.isEmpty()
                ? lastColumnId
                : Math.max(lastColumnId, newColumns.getLast().id());
        return new Table(header, storageId, newLastColumnId, newColumns, indexes, checks, foreignKeys);
    }

    public Table withIndexes(List<Index> newIndexes) {
        return withStorage(storageId, newIndexes);
    }

    public Table withChecks(List<CheckConstraint> newChecks) {
        return new Table(header, storageId, lastColumnId, columns, indexes, newChecks, foreignKeys);
    }

    public Table withForeignKeys(List<ForeignKey> newForeignKeys) {
        return new Table(header, storageId, lastColumnId, columns, indexes, checks, newForeignKeys);
    }
}
