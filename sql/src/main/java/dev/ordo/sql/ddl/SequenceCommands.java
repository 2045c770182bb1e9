package dev.ordo.sql.ddl;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.ast.SequenceOption;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.ObjectHeader;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** CREATE SEQUENCE and ALTER SEQUENCE, and the sequences of serial and identity columns. */
final class SequenceCommands {
    private final DdlContext context;

    SequenceCommands(DdlContext context) {
        this.context = context;
    }

    void createSequence(DdlStatement.CreateSequence statement) {
        Schema schema = context.getCreationSchema(statement.name());
        if (context.checkRelationName(schema.oid(), statement.name().name(), statement.ifNotExists())) {
            putSequence(context.createHeader(schema, statement.name().name()), Types.INT8, null, statement.options());
        }
    }

    Sequence createOwnedSequence(Table table, Column column, List<SequenceOption> options) {
        String name = findOption(options, SequenceOption.Name.class)
                .map(option -> option.name().name())
                .orElseGet(
                        () -> NameGenerator.generateName(context.getCatalog(), table, List.of(column.name()), "seq"));
        context.checkRelationName(table.schemaOid(), name, false);
        ObjectHeader header = new ObjectHeader(
                context.editor.allocateOid(),
                table.schemaOid(),
                name,
                table.header().ownerOid(),
                List.of());
        Sequence sequence = putSequence(header, column.type(), null, options).withOwnerColumn(table.oid(), column.id());
        context.editor.put(sequence);
        return sequence;
    }

    void alterSequence(DdlStatement.AlterSequence statement) {
        ObjectName name = new ObjectName(ObjectName.Kind.SEQUENCE, statement.name());
        if (new ObjectResolver(context).findOwnedObject(name, statement.ifExists()) instanceof Sequence sequence) {
            applyOptions(sequence, statement.options());
        }
    }

    void restart(Sequence sequence) {
        context.access.checkOwner(sequence);
        applyOptions(sequence, List.of(new SequenceOption.Restart(null)));
    }

    void applyOptions(Sequence sequence, List<SequenceOption> options) {
        putSequence(sequence.header(), sequence.type(), sequence, options);
    }

    /** Stores the sequence that {@code options} make of {@code previous}, or a new one if that is null. */
    private Sequence putSequence(
            ObjectHeader header, SqlType defaultType, @Nullable Sequence previous, List<SequenceOption> options) {
        SqlType type = findOption(options, SequenceOption.DataType.class)
                .map(option -> context.getType(option.type()))
                .orElse(defaultType);
        checkParameter(type.kind() == TypeKind.INTEGER, "sequence type must be smallint, integer, or bigint");
        long increment = findOption(options, SequenceOption.Increment.class)
                .map(SequenceOption.Increment::value)
                .orElse(previous == null ? 1 : previous.increment());
        long typeMax = getMaxValue(type);
        long defaultMin = increment > 0 ? 1 : ~typeMax;
        long defaultMax = increment > 0 ? typeMax : -1;
        // A limit that was the old type's follows the new type.
        long keptMin = previous == null
                ? defaultMin
                : previous.minValue() == ~getMaxValue(previous.type()) ? ~typeMax : previous.minValue();
        long keptMax = previous == null
                ? defaultMax
                : previous.maxValue() == getMaxValue(previous.type()) ? typeMax : previous.maxValue();
        long minValue = findOption(options, SequenceOption.MinValue.class)
                .map(option -> option.value() == null ? defaultMin : option.value())
                .orElse(keptMin);
        long maxValue = findOption(options, SequenceOption.MaxValue.class)
                .map(option -> option.value() == null ? defaultMax : option.value())
                .orElse(keptMax);
        long start = findOption(options, SequenceOption.Start.class)
                .map(SequenceOption.Start::value)
                .orElse(previous != null ? previous.start() : increment > 0 ? minValue : maxValue);
        long cacheSize = findOption(options, SequenceOption.Cache.class)
                .map(SequenceOption.Cache::value)
                .orElse(previous == null ? 1 : previous.cacheSize());
        boolean isCyclic = findOption(options, SequenceOption.Cycle.class)
                .map(SequenceOption.Cycle::value)
                .orElse(previous != null && previous.isCyclic());
        checkParameter(increment != 0, "INCREMENT must not be zero");
        checkParameter(cacheSize > 0, "CACHE (" + cacheSize + ") must be greater than zero");
        checkParameter(
                minValue >= ~typeMax && maxValue <= typeMax,
                "MINVALUE or MAXVALUE is out of range for sequence data type " + type);
        checkParameter(
                minValue < maxValue, "MINVALUE (" + minValue + ") must be less than MAXVALUE (" + maxValue + ")");

        Sequence sequence =
                new Sequence(header, type, start, increment, minValue, maxValue, cacheSize, isCyclic, 0, 0, 0);
        if (previous != null) {
            sequence = sequence.asSuccessorOf(previous);
        }
        checkBounds(sequence, "START", start);
        updateCounter(sequence, previous, options);
        Optional<SequenceOption.OwnedBy> ownedBy = findOption(options, SequenceOption.OwnedBy.class);
        if (ownedBy.isPresent()) {
            sequence = changeOwnerColumn(sequence, ownedBy.get().column());
        }
        context.editor.put(sequence);
        return sequence;
    }

    private void updateCounter(Sequence sequence, @Nullable Sequence previous, List<SequenceOption> options) {
        if (previous != null
                && previous.start() == sequence.start()
                && previous.increment() == sequence.increment()
                && findOption(options, SequenceOption.Restart.class).isEmpty()) {
            // The counter continues, so sites may reserve values until the commit.
            checkBounds(
                    sequence,
                    "RESTART",
                    reclaimValues(sequence, previous, SequenceStore.peekCounter(context.transaction, previous))
                            .lastValue());
            return;
        }
        SequenceStore.Counter counter = findOption(options, SequenceOption.Restart.class)
                .map(restart ->
                        new SequenceStore.Counter(restart.value() == null ? sequence.start() : restart.value(), false))
                .orElseGet(() -> previous == null
                        ? SequenceStore.readCounter(context.transaction, sequence)
                        : reclaimValues(sequence, previous, SequenceStore.readCounter(context.transaction, previous)));
        checkBounds(sequence, "RESTART", counter.lastValue());
        SequenceStore.writeCounter(context.transaction, sequence, counter);
        if (findOption(options, SequenceOption.Restart.class).isPresent()) {
            SequenceStore.recordReset(context.transaction, context.getCatalog(), sequence);
        }
    }

    /** Returns counter, without the unused reserved values if it is past the limit of sequence. */
    private SequenceStore.Counter reclaimValues(Sequence sequence, Sequence previous, SequenceStore.Counter counter) {
        return sequence.isPastLimit(counter.lastValue())
                ? Objects.requireNonNullElse(context.execution.reclaimSequenceValues(previous, sequence), counter)
                : counter;
    }

    private Sequence changeOwnerColumn(Sequence sequence, @Nullable ObjectName columnName) {
        if (context.getCatalog().isIdentitySequence(sequence)) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "cannot change ownership of identity sequence");
        }
        if (columnName == null) {
            return sequence.withOwnerColumn(0, 0);
        }
        Table table = context.getTable(columnName.name());
        if (table.schemaOid() != sequence.schemaOid()
                || table.header().ownerOid() != sequence.header().ownerOid()) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "sequence must have same owner and schema as table it is linked to");
        }
        return sequence.withOwnerColumn(
                table.oid(),
                table.getColumn(requireNonNull(columnName.memberName())).id());
    }

    private static long getMaxValue(SqlType integerType) {
        return Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * integerType.length());
    }

    private static <T extends SequenceOption> Optional<T> findOption(List<SequenceOption> options, Class<T> kind) {
        List<T> matches =
                options.stream().filter(kind::isInstance).map(kind::cast).toList();
        if (matches.size() > 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
        }
        return matches.stream().findFirst();
    }

    private static void checkBounds(Sequence sequence, String option, long value) {
        checkParameter(
                sequence.isInRange(value),
                option + " value (" + value + ") must be between MINVALUE (" + sequence.minValue() + ") and MAXVALUE ("
                        + sequence.maxValue() + ")");
    }

    private static void checkParameter(boolean isValid, String message) {
        if (!isValid) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
        }
    }
}
