package dev.ordo.sql.textbinder;

import com.google.common.collect.Iterables;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SourcePosition;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.executor.Scalar;
import dev.ordo.sql.executor.expression.RoutineBody;
import dev.ordo.sql.function.ResolvedFunction;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the {@link ResolvedNames} of the text that a {@link Binder} binds. */
final class NameRecorder {
    /**
     * A column of the item of FROM that was bound at itemIndex.
     *
     * @param occurrence counts the item's columns with the same origin
     */
    private record ColumnTarget(int itemIndex, View.Dependency origin, int occurrence) {}

    private final Binder binder;
    private final List<Object> targets = new ArrayList<>();
    private final List<Object> operators = new ArrayList<>();
    private final List<ResolvedNames.CallTarget> calls = new ArrayList<>();
    private final Map<Integer, Integer> rowTypeOids = new TreeMap<>();
    private final Map<Integer, ResolvedNames.Literal> objectLiterals = new TreeMap<>();
    private final Map<Integer, SqlType> literalTypes = new TreeMap<>();
    private final Map<Integer, View.Dependency> fields = new TreeMap<>();
    private final List<ResolvedNames.RowSource> rowSources = new ArrayList<>();
    private final List<ResolvedNames.RecordExpansion> recordExpansions = new ArrayList<>();
    private final IdentityHashMap<NamedValue, ColumnTarget> columnTargets = new IdentityHashMap<>();

    /** The fields of row types. A record type keeps its field objects wherever its values are passed. */
    private final IdentityHashMap<SqlType.Field, View.Dependency> fieldOrigins = new IdentityHashMap<>();

    /** The items of FROM that have a row type, which can have other columns later. */
    private final IdentityHashMap<FromItem, Relation> rowTypesByItem = new IdentityHashMap<>();

    private final List<ResolvedNames.TargetColumn> targetColumns = new ArrayList<>();
    private final List<ResolvedNames.ItemColumn> itemColumns = new ArrayList<>();
    private final Map<Integer, List<String>> implicitInsertColumns = new TreeMap<>();
    private final Map<Integer, String> parameterReferences = new TreeMap<>();
    private final List<ResolvedNames.AliasedField> aliasedFields = new ArrayList<>();
    private final Map<Integer, SqlType> narrowNullIfTypes = new TreeMap<>();
    private final List<FromItem> items = new ArrayList<>();
    private final Set<Integer> castEnumOids = new HashSet<>();

    NameRecorder(Binder binder) {
        this.binder = binder;
    }

    /** Returns what has been recorded. The names and types of resultColumns are part of the meaning. */
    ResolvedNames createResult(List<NamedValue> resultColumns) {
        resultColumns.forEach(column ->
                targets.add(List.of(column.name(), column.value().getType().oid())));
        objectLiterals
                .values()
                .forEach(literal -> targets.add(List.of(literal.type().oid(), literal.value())));
        return new ResolvedNames(
                targets,
                operators,
                binder.dependencies.stream()
                        .sorted(Comparator.comparingInt(View.Dependency::oid)
                                .thenComparingInt(View.Dependency::columnId))
                        .toList(),
                calls,
                rowTypeOids,
                objectLiterals,
                literalTypes,
                fields,
                rowSources,
                recordExpansions,
                castEnumOids,
                targetColumns,
                itemColumns,
                implicitInsertColumns,
                parameterReferences,
                aliasedFields,
                narrowNullIfTypes,
                binder.describeQuery(resultColumns));
    }

    void recordRowSource(FromItem item, QualifiedName name, FromItem.@Nullable Alias alias, Relation relation) {
        targets.add(relation.oid());
        rowTypesByItem.put(item, relation);
        rowSources.add(new ResolvedNames.RowSource(name, alias, relation.oid()));
    }

    /** Identifies the columns that item adds to those of its inputs. */
    void recordFromItem(FromItem item, List<NamedValue> columns) {
        Map<View.Dependency, Integer> occurrences = new HashMap<>();
        for (NamedValue column : columns) {
            View.Dependency origin = new View.Dependency(column.tableOid(), column.columnId());
            columnTargets.computeIfAbsent(
                    column, _ -> new ColumnTarget(items.size(), origin, occurrences.merge(origin, 1, Integer::sum)));
        }
        items.add(item);
    }

    void recordColumn(NamedValue column) {
        ColumnTarget target = columnTargets.get(column);
        targets.add(target != null ? target : new View.Dependency(column.tableOid(), column.columnId()));
    }

    void recordReference(Expression.ColumnReference reference, NamedValue column) {
        if (!columnTargets.containsKey(column) && column.tableOid() != 0) {
            targetColumns.add(new ResolvedNames.TargetColumn(
                    reference, new View.Dependency(column.tableOid(), column.columnId())));
        }
    }

    /** Records the item that has column, unless it is merged by USING or the item has no name. */
    void recordItemColumn(Expression.ColumnReference reference, NamedValue column, Scope scope) {
        Scope.RangeVariable variable = scope.findVariableOf(column);
        if (variable == null || variable.name().isEmpty()) {
            return;
        }
        ColumnTarget target = columnTargets.get(column);
        Relation relation = target == null ? null : rowTypesByItem.get(items.get(target.itemIndex));
        Column stored = relation == null ? null : relation.findColumn(reference.name());
        boolean hasStoredName = stored != null && stored.id() == column.columnId();
        itemColumns.add(
                new ResolvedNames.ItemColumn(reference, variable.name(), hasStoredName ? column.tableOid() : 0));
    }

    void recordImplicitColumns(QualifiedName tableName, List<Column> columns) {
        implicitInsertColumns.put(
                tableName.position().offset(),
                columns.stream().map(Column::name).toList());
    }

    /** @param value a parameter or a field of one */
    void recordVariable(Expression.ColumnReference reference, Scalar value) {
        if (!(value instanceof Scalar.Parameter)) {
            targets.add(reference.name()); // As for a field selection.
        }
        parameterReferences.put(
                reference.position().offset(),
                value instanceof Scalar.Parameter
                        ? value.toString()
                        : "(" + value.getOperand(0) + ")." + Identifiers.quote(reference.name()));
    }

    void recordAssignment(Table table, Column column) {
        targets.add(new View.Dependency(table.oid(), column.id()));
    }

    void recordWholeRow(Scope.RangeVariable variable, SqlType type) {
        ColumnTarget first = variable.columns().isEmpty()
                ? null
                : columnTargets.get(variable.columns().getFirst());
        Relation relation = first == null ? null : rowTypesByItem.get(items.get(first.itemIndex));
        targets.add(List.of("row", first == null ? -1 : first.itemIndex));
        if (relation != null) {
            registerRowType(type, relation);
        } else if (first != null) {
            targets.add(type.fields().stream().map(SqlType.Field::name).toList());
        }
    }

    /** Records selection, a field of the row of table, unless the column aliases make no difference to it. */
    void recordAliasedField(Expression.FieldSelection selection, Scope.RangeVariable table) {
        if (!selectFields(table.columns(), selection).equals(selectFields(table.rowFields(), selection))) {
            aliasedFields.add(new ResolvedNames.AliasedField(selection, table.name()));
        }
    }

    private static List<NamedValue> selectFields(List<NamedValue> columns, Expression.FieldSelection selection) {
        return columns.stream()
                .filter(column -> selection.field() == null || column.name().equals(selection.field()))
                .toList();
    }

    void recordRowCast(TypeName name, SqlType type, Relation relation) {
        targets.add(relation.oid());
        rowTypeOids.put(name.name().position().offset(), relation.oid());
        registerRowType(type, relation);
    }

    private void registerRowType(SqlType type, Relation relation) {
        for (int i = 0; i < Math.min(type.fields().size(), relation.columns().size()); i++) {
            fieldOrigins.put(
                    type.fields().get(i),
                    new View.Dependency(
                            relation.oid(), relation.columns().get(i).id()));
        }
    }

    /** Returns the oid of the relation whose row type is type, or 0. */
    int findRowTypeOid(SqlType type) {
        View.Dependency origin =
                type.fields().isEmpty() ? null : fieldOrigins.get(type.fields().getLast());
        return origin == null ? 0 : origin.oid();
    }

    void recordFieldSelection(Expression.FieldSelection selection, SqlType recordType) {
        for (SqlType.Field field : recordType.fields()) {
            if (selection.field() == null || selection.field().equals(field.name())) {
                View.Dependency origin = fieldOrigins.get(field);
                targets.add(origin != null ? origin : field.name());
                if (origin != null) {
                    binder.addDependency(origin.oid(), origin.columnId());
                    fields.put(selection.fieldPosition().offset(), origin);
                }
            }
        }
        if (selection.field() == null) {
            recordExpansions.add(new ResolvedNames.RecordExpansion(
                    selection,
                    recordType.fields().stream().map(SqlType.Field::name).toList()));
        }
    }

    void recordCall(QualifiedName name, ResolvedFunction function, List<String> argumentNames) {
        Routine routine = function.body() instanceof RoutineBody body ? body.routine() : null;
        calls.add(new ResolvedNames.CallTarget(name, routine == null ? 0 : routine.oid()));
        targets.add(routine == null ? function.definition().name() : routine.oid());
        targets.add(function.definition().parameterTypes().stream()
                .map(SqlType::oid)
                .toList());
        if (routine != null) {
            argumentNames.forEach(argumentName -> targets.add(Iterables.indexOf(
                    routine.getInputParameters(), parameter -> argumentName.equals(parameter.name()))));
            if (binder.catalog.findObject(routine.returnRelationOid()) instanceof Relation relation) {
                registerRowType(function.returnType(), relation);
            }
            List<Routine.Parameter> outputs = routine.getOutputParameters();
            for (int i = 0; i < outputs.size(); i++) {
                if (binder.catalog.findObject(outputs.get(i).relationOid()) instanceof Relation relation) {
                    registerRowType(
                            outputs.size() == 1
                                    ? function.returnType()
                                    : function.returnType().fields().get(i).type(),
                            relation);
                }
            }
        } else {
            function.argumentTypes().forEach(type -> recordCast(type, function.returnType()));
        }
    }

    void recordNarrowNullIf(Expression.FunctionCall call, SqlType type) {
        narrowNullIfTypes.put(call.name().position().offset(), type);
    }

    void recordOperator(String symbol, ResolvedFunction function) {
        // Of the operators, only a shift has a result that depends on the width of its operand.
        boolean isShift = symbol.equals("<<") || symbol.equals(">>");
        function.argumentTypes().forEach(type -> operators.add(List.of(symbol, isShift ? type.oid() : type.kind())));
    }

    void recordCast(SqlType source, SqlType target) {
        if (!source.isUnknown()
                && isEnum(source) != isEnum(target)
                && (isEnum(source) ? target : source).scalarType().category() == 'S') {
            castEnumOids.add((isEnum(source) ? source : target).scalarType().oid());
        }
    }

    void recordLiteralType(SourcePosition position, SqlType type) {
        literalTypes.put(position.offset(), type);
    }

    void recordLiteral(SourcePosition position, SqlType type, Object value) {
        if (isEnum(type)
                || Stream.of(Types.REGCLASS, Types.REGTYPE, Types.REGPROC, Types.REGPROCEDURE)
                        .anyMatch(type::isSameAs)) {

            objectLiterals.put(position.offset(), new ResolvedNames.Literal(type, value));
        }
    }

    private static boolean isEnum(SqlType type) {
        return type.scalarType().kind() == TypeKind.ENUM;
    }
}
