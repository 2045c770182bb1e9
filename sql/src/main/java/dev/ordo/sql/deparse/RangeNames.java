package dev.ordo.sql.deparse;

import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundFromItem;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.parser.Identifiers;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePSet;

/** Names the ranges and common tables in scope so that none hides another, whatever has been renamed since the analysis. */
final class RangeNames {
    /** The printed name of a range, and those of its columns by their ids, in order. */
    record Range(String name, Map<Integer, String> columnNames) {
        String getColumnName(int columnId) {
            return Objects.requireNonNull(
                    columnNames.get(columnId), () -> "range=%s has no columnId=%d".formatted(name, columnId));
        }

        List<String> listColumnNames() {
            return List.copyOf(columnNames.values());
        }
    }

    private final Catalog catalog;
    private PMap<Integer, Range> rangesById = HashTreePMap.empty();
    private PMap<Integer, BoundStatement.CommonTable> commonTablesById = HashTreePMap.empty();
    private PSortedSet<String> usedNames;

    /** The range whose columns are printed without its name, or -1. */
    private int unqualifiedRangeId = -1;

    /** @param routineName qualifies the parameters, so no range may have it */
    RangeNames(Catalog catalog, @Nullable String routineName) {
        this.catalog = catalog;
        this.usedNames = routineName == null ? TreePSet.empty() : TreePSet.singleton(routineName);
    }

    /** Returns the result of printer, and then forgets what it has declared. */
    String printInScope(Supplier<String> printer) {
        PMap<Integer, Range> outerRanges = rangesById;
        PMap<Integer, BoundStatement.CommonTable> outerTables = commonTablesById;
        PSortedSet<String> outerNames = usedNames;
        int outerUnqualifiedId = unqualifiedRangeId;
        if (unqualifiedRangeId == BoundExpression.ColumnReference.TABLE_RANGE_ID) {
            unqualifiedRangeId = -1; // A column of a policy's subquery could hide that of the table.
        }
        String text = printer.get();
        rangesById = outerRanges;
        commonTablesById = outerTables;
        usedNames = outerNames;
        unqualifiedRangeId = outerUnqualifiedId;
        return text;
    }

    /** Declares the row that the expressions in the definition of table read. */
    void declareTable(Table table) {
        declareRelation(BoundExpression.ColumnReference.TABLE_RANGE_ID, table.name(), table);
        omitQualifier(BoundExpression.ColumnReference.TABLE_RANGE_ID);
    }

    void omitQualifier(int rangeId) {
        unqualifiedRangeId = rangeId;
    }

    void declareRelation(int rangeId, String name, Relation relation) {
        declare(rangeId, name, mapColumns(relation));
    }

    /** Declares the result columns of query, for its ORDER BY. */
    void declareResult(BoundQuery query, List<String> columnNames) {
        rangesById = rangesById.plus(query.id(), new Range("", mapPositions(columnNames)));
    }

    void declareCommonTable(BoundStatement.CommonTable table) {
        commonTablesById = commonTablesById.plus(table.id(), table);
    }

    /** Declares the ranges of item, which belongs to statement. */
    void declareItem(BoundFromItem item, BoundStatement statement) {
        switch (item) {
            case BoundFromItem.Join join -> {
                declareItem(join.left(), statement);
                declareItem(join.right(), statement);
            }
            case BoundFromItem.Range range ->
                declare(
                        range.id(),
                        Objects.requireNonNullElse(range.alias(), getDefaultName(range)),
                        renameDuplicates(listColumns(range), range.id(), statement));
        }
    }

    /** Returns the name that range has without an alias. */
    String getDefaultName(BoundFromItem.Range range) {
        return switch (range) {
            case BoundFromItem.RelationRange relation ->
                getRelation(relation.relationOid()).name();
            case BoundFromItem.ExpandedView view ->
                getRelation(view.relationOid()).name();
            case BoundFromItem.SiteRange site -> site.relationName();
            case BoundFromItem.CommonTableRange table ->
                getCommonTable(table.tableId()).name();
            case BoundFromItem.SubqueryRange _ -> "unnamed_subquery";
            case BoundFromItem.FunctionRange function ->
                switch (function.calls().getFirst()) {
                    case BoundExpression.Call call -> call.function().name();
                    case BoundExpression.RoutineCall call ->
                        catalog.getObject(call.routineOid(), Routine.class).name();
                    default -> "unnamed_function";
                };
        };
    }

    private Map<Integer, String> listColumns(BoundFromItem.Range range) {
        return switch (range) {
            case BoundFromItem.RelationRange relation -> mapColumns(getRelation(relation.relationOid()));
            case BoundFromItem.ExpandedView view -> mapColumns(getRelation(view.relationOid()));
            case BoundFromItem.SiteRange site -> mapPositions(site.columnNames());
            case BoundFromItem.CommonTableRange table -> mapPositions(table.columnNames());
            case BoundFromItem.SubqueryRange subquery -> mapPositions(subquery.columnNames());
            case BoundFromItem.FunctionRange function -> {
                List<String> names = function.columnNames();
                int relationOid = function.calls().size() == 1
                        ? function.calls().getFirst().type().findRelationOid()
                        : 0;
                Map<Integer, String> columns = relationOid != 0
                        ? mapColumns(getRelation(relationOid))
                        : mapPositions(names.subList(0, names.size() - (function.withOrdinality() ? 1 : 0)));
                if (function.withOrdinality()) {
                    // Such a row has no named type, so the aliases are the names of its fields.
                    Iterator<String> aliases =
                            names.subList(0, names.size() - 1).iterator();
                    columns.replaceAll((_, name) -> aliases.hasNext() ? aliases.next() : name);
                    columns.put(BoundExpression.ColumnReference.ORDINALITY_COLUMN_ID, names.getLast());
                }
                yield columns;
            }
        };
    }

    /** Only a star can have read one of several columns with the same name. Otherwise the names stay, since a whole row shows them. */
    private static Map<Integer, String> renameDuplicates(
            Map<Integer, String> columns, int rangeId, BoundStatement statement) {
        Set<String> names = new HashSet<>(columns.values());
        if (names.size() < columns.size()
                && BoundTrees.findAll(statement, BoundExpression.ColumnReference.class).stream()
                        .anyMatch(column -> column.rangeId() == rangeId
                                && Collections.frequency(columns.values(), columns.get(column.columnId())) > 1)) {
            Set<String> seenNames = new HashSet<>();
            for (Map.Entry<Integer, String> column : columns.entrySet()) {
                if (!seenNames.add(column.getValue())) {
                    column.setValue(chooseUnusedName(column.getValue(), names));
                    names.add(column.getValue());
                }
            }
        }
        return columns;
    }

    private void declare(int rangeId, String preferredName, Map<Integer, String> columnNames) {
        String name = chooseUnusedName(preferredName, usedNames);
        usedNames = usedNames.plus(name);
        rangesById = rangesById.plus(rangeId, new Range(name, columnNames));
    }

    private static String chooseUnusedName(String preferredName, Set<String> usedNames) {
        String name = preferredName;
        for (int number = 1; usedNames.contains(name); number++) {
            String suffix = "_" + number;
            name = Identifiers.truncate(preferredName, Identifiers.MAX_LENGTH_BYTES - suffix.length()) + suffix;
        }
        return name;
    }

    private Relation getRelation(int oid) {
        return catalog.getObject(oid, Relation.class);
    }

    private static Map<Integer, String> mapColumns(Relation relation) {
        Map<Integer, String> names = new LinkedHashMap<>();
        relation.columns().forEach(column -> names.put(column.id(), column.name()));
        return names;
    }

    private static Map<Integer, String> mapPositions(List<String> columnNames) {
        Map<Integer, String> names = new LinkedHashMap<>();
        columnNames.forEach(name -> names.put(names.size() + 1, name));
        return names;
    }

    Range getRange(int rangeId) {
        return Objects.requireNonNull(rangesById.get(rangeId), () -> "no range in scope has id=" + rangeId);
    }

    String formatColumn(BoundExpression.ColumnReference column) {
        if (column.columnId() == BoundExpression.ColumnReference.XMAX_COLUMN_ID) {
            return "xmax";
        }
        Range range = getRange(column.rangeId());
        return (column.rangeId() == unqualifiedRangeId ? "" : Identifiers.quote(range.name) + ".")
                + switch (column.columnId()) {
                    case BoundExpression.ColumnReference.TABLE_OID_COLUMN_ID -> "tableoid";
                    case BoundExpression.ColumnReference.ROW_KEY_COLUMN_ID -> "ctid";
                    default -> Identifiers.quote(range.getColumnName(column.columnId()));
                };
    }

    boolean isEmpty() {
        return rangesById.isEmpty();
    }

    boolean hasColumn(String name) {
        return rangesById.values().stream().anyMatch(range -> range.columnNames.containsValue(name));
    }

    boolean hasCommonTable(String name) {
        return commonTablesById.values().stream().anyMatch(table -> table.name().equals(name));
    }

    BoundStatement.CommonTable getCommonTable(int tableId) {
        return Objects.requireNonNull(commonTablesById.get(tableId));
    }
}
