package dev.ordo.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that creates a partitioned table or a partition, or changes which table or index is a partition of which. */
public sealed interface PartitionCommand {
    /** How the values of a key are assigned to partitions. */
    enum Strategy {
        RANGE,
        LIST,
        HASH
    }

    /** PARTITION BY. */
    record Key(Strategy strategy, List<DdlStatement.IndexElement> elements) {}

    /**
     * FOR VALUES, or DEFAULT if strategy is null.
     *
     * @param values those of IN or FROM
     */
    record Bound(
            @Nullable Strategy strategy,
            List<SourceExpression> values,
            List<SourceExpression> upperValues,
            long modulus,
            long remainder) {}

    /** CREATE TABLE with PARTITION BY, and without a parent. */
    record CreateRoot(DdlStatement.CreateTable table, Key key) implements PartitionCommand {}

    /** CREATE TABLE with PARTITION OF. The columns of table only have the options of the parent's columns. */
    record CreatePartition(
            DdlStatement.CreateTable table,
            QualifiedName parent,
            Bound bound,
            @Nullable Key key) implements PartitionCommand {}

    /** ALTER TABLE with ATTACH PARTITION, or with DETACH PARTITION if bound is null. */
    record SetParent(
            QualifiedName parent,
            boolean ifExists,
            QualifiedName partition,
            @Nullable Bound bound) implements PartitionCommand {}

    /** ALTER INDEX with ATTACH PARTITION. */
    record AttachIndex(QualifiedName parent, QualifiedName partition) implements PartitionCommand {}

    default String getCommandTag() {
        return switch (this) {
            case CreateRoot _, CreatePartition _ -> "CREATE TABLE";
            case SetParent _ -> "ALTER TABLE";
            case AttachIndex _ -> "ALTER INDEX";
        };
    }
}
