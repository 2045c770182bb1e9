package dev.ordo.sql.planner;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CodeAuthors;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.ExportView;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.table.TableLayout;
import dev.ordo.sql.executor.table.TableWriter;
import dev.ordo.sql.keyspace.KeyValueCursor;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Selects the generated columns that an {@link ExportView} shows as ordinary ones. */
final class ExportedColumns {
    /** The classes of SQLSTATE that concern the statement, and not the row on which an expression failed. */
    private static final Set<String> STATEMENT_ERROR_CLASSES = Set.of("08", "40", "53", "57");

    private ExportedColumns() {}

    /** Returns the catalog that the system relations show to execution. */
    static Catalog getVisibleCatalog(Environment environment, Execution execution) {
        ExportView view = execution.getExportView();
        Map<Integer, Set<String>> namesByRootOid = new HashMap<>();
        return view == null
                ? execution.getCatalog()
                : view.hideExpressions(execution.getDisplayedCatalog(), table -> switch (view.getClient()) {
                    case PG_DUMP -> {
                        // A partition can be attached only if it has the same expressions as its parent.
                        Table root = Partitions.listPathToRoot(execution.getCatalog(), table)
                                .getLast();
                        yield namesByRootOid
                                .computeIfAbsent(
                                        root.oid(), _ -> findDifferingColumnNames(environment, root, execution))
                                .stream()
                                .map(name -> table.getColumn(name).id())
                                .toList();
                    }
                    case SUBSCRIBER ->
                        Optional.ofNullable(table.findIdentityIndex())
                                .map(Index::getColumnIds)
                                .orElse(List.of());
                });
    }

    private static Set<String> findDifferingColumnNames(Environment environment, Table root, Execution execution) {
        return Partitions.listLeaves(execution.getDisplayedCatalog(), root).stream()
                .flatMap(leaf -> listDifferingColumnIds(environment, leaf, execution).stream()
                        .map(id -> leaf.getColumn(id).name()))
                .collect(Collectors.toSet());
    }

    /** Returns the columns of table with a stored value that a restore would not compute. Their code runs as its owner. */
    private static List<Integer> listDifferingColumnIds(Environment environment, Table table, Execution execution) {
        if (!execution.getAccessControl().canReadAllRows(table)) {
            return List.of();
        }
        // The owner of the root has chosen the expressions, whatever other code the hierarchy has.
        Table authoredTable = CodeAuthors.hasExpressionRole(execution.getCatalog(), table)
                ? table
                : Partitions.listPathToRoot(execution.getCatalog(), table).getLast();
        return execution.runAsTableOwner(authoredTable, () -> compareRows(environment.getWriter(table), execution));
    }

    private static List<Integer> compareRows(TableWriter writer, Execution execution) {
        TableLayout layout = writer.getLayout();
        List<TableWriter.Generation> generations = writer.getGenerations();
        List<Integer> differingIds = new ArrayList<>();
        try (KeyValueCursor rows =
                execution.getTransaction().scan(layout.getPrefix(), KeyCodec.getPrefixEnd(layout.getPrefix()), false)) {
            while (differingIds.size() < generations.size() && rows.next()) {
                execution.chargeRows(1);
                @Nullable Object[] row = layout.decodeRow(rows.getKey(), rows.getValue());
                for (TableWriter.Generation generation : generations) {
                    Column column = layout.getTable().columns().get(generation.columnIndex());
                    if (!differingIds.contains(column.id()) && !isComputed(generation, row, execution)) {
                        differingIds.add(column.id());
                    }
                }
            }
        }
        return differingIds;
    }

    /** Returns whether row holds the value of generation's expression. */
    private static boolean isComputed(TableWriter.Generation generation, @Nullable Object[] row, Execution execution) {
        SqlType type = generation.expression().getType();
        Object stored = row[generation.columnIndex()];
        try {
            Object computed = generation.expression().evaluate(Frame.forRow(execution, row));
            return Objects.equals(stored, computed)
                    || (stored != null
                            && computed != null
                            && TextFormat.format(type, stored, execution)
                                    .equals(TextFormat.format(type, computed, execution)));
        } catch (SqlException e) {
            if (STATEMENT_ERROR_CLASSES.contains(e.code().substring(0, 2))) {
                throw e;
            }
            return false;
        }
    }
}
