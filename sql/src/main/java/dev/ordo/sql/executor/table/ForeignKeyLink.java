package dev.ordo.sql.executor.table;

import com.google.common.base.Suppliers;
import dev.ordo.sql.DeferredConstraints;
import dev.ordo.sql.ast.DdlStatement.TriggerTiming;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CodeAuthors;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Namesakes;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.RowSecurity;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.StatementEvents;
import dev.ordo.sql.executor.StatementPlan;
import dev.ordo.sql.executor.expression.Call;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Enforces one foreign key. Writers record events, which are processed in order when their statement ends.
 *
 * <p>A child row needs only the existence of its parent's key, so children of one parent conflict neither with each
 * other nor with updates of the parent. The children of a parent are found and changed by SQL statements. Key values
 * are in the order of the constraint's columns, whose types have the same key encoding in both tables.
 */
public final class ForeignKeyLink {
    private static final int ACTION_DEPTH = 4;
    private static final int EVENT_BYTES = 64;

    /**
     * A new reference to values from the row at childKey; or, if that is null, the change of a parent's key from values
     * to newValues, which is null for a deletion.
     */
    private record Event(
            ForeignKeyLink link,
            byte @Nullable [] childKey,
            @Nullable Object[] values,
            @Nullable Object @Nullable [] newValues)
            implements StatementEvents.Event {
        @Override
        public String getTriggerName() {
            return childKey == null ? "RI_ConstraintTrigger_a_" : "RI_ConstraintTrigger_c_";
        }

        @Override
        public void process(Execution execution) {
            execution.chargeMemory(-EVENT_BYTES);
            link.processEvent(childKey, values, newValues, execution);
        }
    }

    private final ForeignKey key;
    private final TableLayout childLayout;
    private final Table child;
    private final Catalog catalog;

    /** The referenced table, or the partition of it whose rows change. */
    private final Table parent;

    private final Table referenced;
    private final @Nullable ReferencedPartitions referencedPartitions;
    private final Index parentIndex;
    private final byte[] parentPrefix;
    private final int[] childColumns;
    private final int[] parentColumns;
    private final List<SqlType> parentTypes;
    private final List<SqlType> childTypes;

    /** For each key of parentIndex, the index of its value. */
    private final int[] valueIndexes;

    private final String childName;
    private final String childCondition;
    private final Supplier<Boolean> actionCallsRoutines;
    private final Supplier<Optional<Role>> actionRole;
    private final Namesakes namesakes;

    public ForeignKeyLink(Catalog catalog, ForeignKey key, Table child, Table parent) {
        this.key = key;
        this.childLayout = new TableLayout(child);
        this.actionCallsRoutines = Suppliers.memoize(() -> ActionRoutines.mayCallRoutine(catalog, child));
        this.actionRole = Suppliers.memoize(() -> Optional.ofNullable(CodeAuthors.findActionRole(catalog, child)));
        this.namesakes = new Namesakes(catalog, child);
        this.child = child;
        this.parent = parent;
        this.catalog = catalog;
        this.referenced =
                parent.oid() == key.referencedTableOid() ? parent : catalog.getTable(key.referencedTableOid());
        this.referencedPartitions =
                referenced.isPartitioned() ? new ReferencedPartitions(catalog, referenced, key) : null;
        this.parentIndex = referenced.getIndex(key.referencedIndexOid());
        this.parentPrefix = TableLayout.encodePrefix(parentIndex.storageId());
        this.childColumns =
                key.columnIds().stream().mapToInt(child::getColumnIndex).toArray();
        this.parentColumns = key.referencedColumnIds().stream()
                .mapToInt(id -> parent.getColumnIndex(
                        parent.getColumn(referenced.getColumn(id).name()).id()))
                .toArray();
        this.childTypes =
                key.columnIds().stream().map(id -> child.getColumn(id).type()).toList();
        this.parentTypes = key.referencedColumnIds().stream()
                .map(id -> referenced.getColumn(id).type().withoutModifier())
                .toList();
        this.valueIndexes = parentIndex.getColumnIds().stream()
                .mapToInt(key.referencedColumnIds()::indexOf)
                .toArray();
        this.childName =
                Identifiers.quote(catalog.getSchema(child.schemaOid()).name()) + "." + Identifiers.quote(child.name());
        this.childCondition = IntStream.range(0, childColumns.length)
                .mapToObj(i ->
                        Identifiers.quote(child.columns().get(childColumns[i]).name())
                                + (ignoresPadding(childTypes.get(i), parentTypes.get(i)) ? "::pg_catalog.bpchar" : "")
                                + " = $" + (i + 1))
                .collect(Collectors.joining(" AND ", " WHERE ", ""));
    }

    /** Returns whether a text or varchar column refers to a char(n) column, which compares without trailing spaces. */
    public static boolean ignoresPadding(SqlType childType, SqlType parentType) {
        return (childType.isSameAs(Types.TEXT) || childType.isSameAs(Types.VARCHAR))
                && parentType.kind() == TypeKind.PADDED_TEXT;
    }

    boolean isValidated() {
        return key.isValidated();
    }

    private String formatAssignments(IntFunction<String> valueText) {
        return IntStream.range(0, childColumns.length)
                .mapToObj(i ->
                        Identifiers.quote(child.columns().get(childColumns[i]).name()) + " = " + valueText.apply(i))
                .collect(Collectors.joining(", "));
    }

    /** Processes the fields of an {@link Event}. */
    void processEvent(
            byte @Nullable [] childKey,
            @Nullable Object[] values,
            @Nullable Object @Nullable [] newValues,
            Execution execution) {
        if (childKey != null) {
            checkReference(childKey, values, execution);
        } else {
            applyAction(values, newValues, execution);
        }
    }

    List<SqlType> getValueTypes(boolean isChildEvent) {
        return isChildEvent ? childTypes : parentTypes;
    }

    private void addEvent(Event event, Execution execution) {
        // The events of one row are sorted together with its triggers.
        if (StatementEvents.countPending(execution) >= ForeignKeyEvents.MIN_PENDING_COUNT
                && (event.childKey != null ? child : parent).triggers().isEmpty()) {
            ForeignKeyEvents.addEvent(this, event.childKey, event.values, event.newValues, execution);
            return;
        }
        StatementEvents.of(execution).addEvent(event);
        execution.chargeMemory(EVENT_BYTES);
    }

    void recordChildWrite(
            byte[] rowKey, @Nullable Object @Nullable [] oldRow, @Nullable Object[] row, Execution execution) {
        if (oldRow == null || TableLayout.haveDifference(childColumns, oldRow, row)) {
            @Nullable Object[] values = findReference(row, execution);
            if (values != null) {
                addEvent(new Event(this, rowKey, values, null), execution);
            }
        }
    }

    void recordParentChange(@Nullable Object[] oldRow, @Nullable Object @Nullable [] newRow, Execution execution) {
        if (newRow == null || TableLayout.haveDifference(parentColumns, oldRow, newRow)) {
            @Nullable Object[] values = selectParentValues(oldRow);
            if (!Call.hasNull(values)) {
                addEvent(new Event(this, null, values, newRow == null ? null : selectParentValues(newRow)), execution);
            }
        }
    }

    private @Nullable Object[] selectParentValues(@Nullable Object[] row) {
        return TracedValue.guardAll(Frame.selectValues(row, parentColumns));
    }

    /** Returns whether a referenced row that moves to the partition destination stays in the referenced table. */
    boolean followsMoveTo(Table destination) {
        if (referenced.isPartitioned()
                && Partitions.listPathToRoot(catalog, destination).stream()
                        .noneMatch(table -> table.oid() == referenced.oid())) {
            throw SqlException.unsupported(
                    "moving a row out of the partitioned table \"%s\", to which a foreign key refers,"
                            .formatted(referenced.name()));
        }
        return referenced.isPartitioned();
    }

    /** Checks a stored row of a partition that is being detached from the referenced table. */
    public void checkUnreferenced(@Nullable Object[] row, Execution execution) {
        @Nullable Object[] values = selectParentValues(row);
        if (hasChild(values, execution)) {
            throw TableWriter.createViolation(
                    SqlState.FOREIGN_KEY_VIOLATION,
                    "removing partition \"%s\" violates foreign key constraint \"%s\""
                            .formatted(parent.name(), key.name()),
                    parent,
                    "Key %s is still referenced from table \"%s\"."
                            .formatted(describeKey(parent, parentColumns, values, execution), child.name()),
                    execution);
        }
    }

    /** Checks a stored row of the child table at once. */
    public void validateRow(@Nullable Object[] row, Execution execution) {
        @Nullable Object[] values = findReference(row, execution);
        if (values != null && !hasParent(values, execution)) {
            throw createMissingParent(values, execution);
        }
    }

    /** Returns the key that the parent's index must have for a row of the child table, or null if the row refers to none. */
    byte @Nullable [] findParentKey(@Nullable Object[] row, Execution execution) {
        @Nullable Object[] values = findReference(row, execution);
        return values == null ? null : encodeParentKey(values);
    }

    /** Returns the error for a result of {@link #findParentKey} that is absent, or null if it is that of another foreign key. */
    @Nullable
    SqlException findMissingKeyError(byte[] parentKey, Execution execution) {
        int storageId = TableLayout.readStorageId(new ByteReader(parentKey));
        if (referencedPartitions == null
                ? storageId != parentIndex.storageId()
                : !referencedPartitions.hasStorage(storageId)) {
            return null;
        }
        @Nullable Object[] values = new Object[valueIndexes.length];
        new TableLayout.KeyDecoder(
                        TableLayout.encodePrefix(storageId).length,
                        parentIndex.keys().toArray(new Index.Key[0]),
                        valueIndexes)
                .decode(parentKey, values);
        return createMissingParent(values, execution);
    }

    /** Runs a deferred check, unless the constraint is still deferred and isCommit is false. */
    public void checkDeferred(DeferredConstraints.Check check, boolean isCommit, Execution execution) {
        if ((isCommit || !isDeferred(execution))
                && isDangling(check.values(), execution)
                && !hasOnlyOlderOrphans(check, execution)) {
            throw createMissingParent(check.values(), execution);
        }
    }

    /** Returns whether none of the rows that caused check has its values any more. A rewrite of the table makes that unknown. */
    private boolean hasOnlyOlderOrphans(DeferredConstraints.Check check, Execution execution) {
        byte[] prefix = childLayout.getPrefix();
        return check.rowKeys() != null
                && check.rowKeys().stream()
                        .allMatch(rowKey -> Arrays.mismatch(rowKey, prefix) == prefix.length
                                && !hasReference(rowKey, check.values(), execution));
    }

    /** Compares as keys, in which 1.0 and 1.00 are equal. */
    private boolean hasReference(byte[] childKey, @Nullable Object[] values, Execution execution) {
        @Nullable Object[] reference = readReference(childKey, execution);
        return reference != null && Arrays.equals(encodeParentKey(reference), encodeParentKey(values));
    }

    private @Nullable Object @Nullable [] readReference(byte[] childKey, Execution execution) {
        byte[] stored = execution.getTransaction().get(childKey);
        return stored == null ? null : findReference(childLayout.decodeRow(childKey, stored, execution), execution);
    }

    /** Returns the key that a child row refers to, or null if it refers to none. */
    private @Nullable Object @Nullable [] findReference(@Nullable Object[] row, Execution execution) {
        @Nullable Object[] values = TracedValue.resolveAll(Frame.selectValues(row, childColumns));
        if (Call.hasNull(values)) {
            if (key.matchFull() && Arrays.stream(values).anyMatch(Objects::nonNull)) {
                throw createChildViolation(
                        "MATCH FULL does not allow mixing of null and nonnull key values.", execution);
            }
            return null;
        }

        return values;
    }

    private void checkReference(byte[] childKey, @Nullable Object[] tracedValues, Execution execution) {
        if (!isDeferred(execution) && hasParent(tracedValues, execution)) {
            return;
        }
        @Nullable Object[] values = TracedValue.guardAll(tracedValues);
        if (execution.trace != null && !key.isValidated()) {
            execution.trace.guardKey(childKey);
        }
        if (deferCheck(values, childKey, execution)) {
            return;
        }
        // The statement may have changed the child again. Reading it by key avoids a search in the usual case.
        if (Arrays.deepEquals(values, readReference(childKey, execution)) || hasChild(values, execution)) {
            throw createMissingParent(values, execution);
        }
    }

    private void applyAction(@Nullable Object[] values, @Nullable Object @Nullable [] newValues, Execution execution) {
        // A BEFORE trigger can skip or undo the change of a child.
        boolean mayKeepChildren = child.isPartitioned()
                || child.triggers().stream().anyMatch(trigger -> trigger.timing() == TriggerTiming.BEFORE);
        boolean isViolated = switch (newValues == null ? key.onDelete() : key.onUpdate()) {
            case NO_ACTION -> !deferCheck(values, null, execution) && isDangling(values, execution);
            case RESTRICT -> hasChild(values, execution);
            case CASCADE -> {
                if (newValues == null) {
                    runStatement("DELETE FROM " + childName + childCondition, values, true, execution);
                } else {
                    @Nullable Object[] parameters = Arrays.copyOf(values, values.length * 2);
                    System.arraycopy(newValues, 0, parameters, values.length, values.length);
                    updateChildren(i -> "$" + (values.length + i + 1), parameters, execution);
                }
                yield mayKeepChildren && isDangling(values, execution);
            }
            case SET_NULL -> {
                updateChildren(_ -> "NULL", values, execution);
                yield mayKeepChildren && isDangling(values, execution);
            }
            case SET_DEFAULT -> {
                updateChildren(_ -> "DEFAULT", values, execution);
                yield isDangling(values, execution);
            }
        };
        if (isViolated) {
            throw TableWriter.createViolation(
                            SqlState.FOREIGN_KEY_VIOLATION,
                            "update or delete on table \"%s\" violates foreign key constraint \"%s\" on table \"%s\""
                                    .formatted(parent.name(), key.name(), child.name()),
                            parent,
                            "Key %s is still referenced from table \"%s\"."
                                    .formatted(describeKey(parent, parentColumns, values, execution), child.name()),
                            execution)
                    .withTable(child.name())
                    .withConstraint(key.name());
        }
    }

    private void updateChildren(IntFunction<String> valueText, @Nullable Object[] parameters, Execution execution) {
        runStatement(
                "UPDATE " + childName + " SET " + formatAssignments(valueText) + childCondition,
                parameters,
                true,
                execution);
    }

    private boolean isDeferred(Execution execution) {
        return key.isDeferrable() && execution.getDeferredConstraints().isDeferred(key);
    }

    /** Leaves the check of values to the commit if the constraint is deferred, and returns whether it is. */
    private boolean deferCheck(@Nullable Object[] values, byte @Nullable [] childKey, Execution execution) {
        boolean isDeferred = isDeferred(execution);
        if (isDeferred) {
            List<byte[]> rowKeys = childKey == null || key.isValidated() ? null : new ArrayList<>(List.of(childKey));
            execution
                    .getDeferredConstraints()
                    .addCheck(
                            new DeferredConstraints.Check(child.oid(), key.oid(), values, rowKeys),
                            encodeParentKey(values));
        }
        return isDeferred;
    }

    private boolean isDangling(@Nullable Object[] values, Execution execution) {
        return !hasParent(values, execution) && hasChild(values, execution);
    }

    private boolean hasParent(@Nullable Object[] values, Execution execution) {
        boolean exists = execution.getTransaction().exists(encodeParentKey(values));
        if (!exists && referencedPartitions != null) {
            referencedPartitions.recordAbsence(values, execution.getTransaction());
        }
        return exists;
    }

    private byte[] encodeParentKey(@Nullable Object[] values) {
        return IndexLayout.encodeValues(
                        referencedPartitions == null ? parentPrefix : referencedPartitions.getIndexPrefix(values),
                        parentIndex,
                        Frame.selectValues(values, valueIndexes))
                .toByteArray();
    }

    private boolean hasChild(@Nullable Object[] values, Execution execution) {
        return runStatement("SELECT FROM " + childName + childCondition + " LIMIT 1", values, false, execution) > 0;
    }

    /** Plans text as the child's owner, runs it as the role from {@link CodeAuthors}, and returns its row count. Its events join those being processed. */
    private long runStatement(String text, @Nullable Object[] parameters, boolean isAction, Execution execution) {
        List<SqlType> types = IntStream.range(0, parameters.length)
                .mapToObj(i -> parentTypes.get(i % parentTypes.size()))
                .toList();
        Role owner = execution.getCatalog().getRole(child.header().ownerOid());
        // The names in a function's body resolve as in the statement that caused the action.
        boolean needsSearchPath =
                child.isPartitioned() || !child.triggers().isEmpty() || (isAction && actionCallsRoutines.get());
        Role role = execution.isVersion5Replay() ? owner : selectRole(owner, isAction, needsSearchPath, execution);
        List<String> searchPath = needsSearchPath ? null : List.of();
        if (catalog.hasVersion5Semantics() && role.oid() != owner.oid()) {
            execution.denyReplay("a referential action with the code of another role");
        }
        String roleName = role.oid() == owner.oid() ? null : role.name();
        Supplier<Long> statement = () -> execution.runAs(
                owner.name(),
                searchPath,
                true,
                () -> execution.runNested(ACTION_DEPTH, () -> {
                    StatementPlan plan = RowSecurity.of(child).isForced()
                            ? execution.getRunner().getPlanWithoutPolicies(text, types, execution)
                            : execution.getRunner().getPlan(text, types, execution);
                    return execution.runAs(roleName, null, true, () -> plan.countRows(parameters, execution));
                }));
        execution.triggerDepth++; // In PostgreSQL, a referential action is a trigger itself.
        try {
            return needsSearchPath ? execution.runDelegated(role, child, false, statement) : statement.get();
        } finally {
            execution.triggerDepth--;
        }
    }

    /** If no role suits all authors, or the caller could substitute an object, the code runs as it does in the caller's own statements. */
    private Role selectRole(Role owner, boolean isAction, boolean needsSearchPath, Execution execution) {
        AccessControl caller = execution.getAccessControl();
        Role role = (isAction || child.partition() != null) ? actionRole.get().orElse(caller.getRole()) : owner;
        return (needsSearchPath
                        && !caller.canActAs(role.oid())
                        && namesakes.findSubstitute(execution.getSearchPath(), role) != null)
                ? caller.getRole()
                : role;
    }

    private SqlException createMissingParent(@Nullable Object[] values, Execution execution) {
        return createChildViolation(
                "Key %s is not present in table \"%s\"."
                        .formatted(describeKey(child, childColumns, values, execution), parent.name()),
                execution);
    }

    private SqlException createChildViolation(String detail, Execution execution) {
        return TableWriter.createViolation(
                        SqlState.FOREIGN_KEY_VIOLATION,
                        "insert or update on table \"%s\" violates foreign key constraint \"%s\""
                                .formatted(child.name(), key.name()),
                        child,
                        detail,
                        execution)
                .withConstraint(key.name());
    }

    private String describeKey(Table table, int[] columnIndexes, @Nullable Object[] values, Execution execution) {
        return Arrays.stream(columnIndexes)
                        .mapToObj(i -> table.columns().get(i).name())
                        .collect(Collectors.joining(", ", "(", ")="))
                + TableLayout.describeValues(parentTypes, values, execution);
    }
}
