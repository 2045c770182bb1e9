package dev.ordo.sql.catalog;

import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.List;

/**
 * The definition of a sequence. Its counter is stored separately: see {@link SequenceStore}.
 *
 * @param generation grows whenever values reserved earlier must no longer be handed out
 * @param ownerTableOid with {@code ownerColumnId}, the column of OWNED BY; 0 if there is none
 */
public record Sequence(
        ObjectHeader header,
        SqlType type,
        long start,
        long increment,
        long minValue,
        long maxValue,
        long cacheSize,
        boolean isCyclic,
        int generation,
        int ownerTableOid,
        int ownerColumnId)
        implements Relation {

    private static final List<Column> COLUMNS = List.of(
            Column.of(1, "last_value", Types.INT8),
            Column.of(2, "log_cnt", Types.INT8),
            Column.of(3, "is_called", Types.BOOL));

    @Override
    public List<Column> columns() {
        return COLUMNS;
    }

    @Override
    public Sequence withHeader(ObjectHeader newHeader) {
        return copy(newHeader, generation, ownerTableOid, ownerColumnId);
    }

    public boolean isInRange(long value) {
        return value >= minValue && value <= maxValue;
    }

    /** Returns whether value precedes otherValue in the direction of the increment. */
    public boolean isBefore(long value, long otherValue) {
        return increment > 0 ? value < otherValue : value > otherValue;
    }

    /** Returns whether value is beyond the end of the range, in the direction of the increment. */
    public boolean isPastLimit(long value) {
        return isBefore(increment > 0 ? maxValue : minValue, value);
    }

    public Sequence withOwnerColumn(int tableOid, int columnId) {
        return copy(header, generation, tableOid, columnId);
    }

    public Sequence withNextGeneration() {
        return copy(header, generation + 1, ownerTableOid, ownerColumnId);
    }

    /** Returns these parameters as the next generation of {@code previous}, with its owner column. */
    public Sequence asSuccessorOf(Sequence previous) {
        return copy(header, previous.generation + 1, previous.ownerTableOid, previous.ownerColumnId);
    }

    private Sequence copy(ObjectHeader newHeader, int newGeneration, int tableOid, int columnId) {
        return new Sequence(
                newHeader,
                type,
                start,
                increment,
                minValue,
                maxValue,
                cacheSize,
                isCyclic,
                newGeneration,
                tableOid,
                columnId);
    }
}
