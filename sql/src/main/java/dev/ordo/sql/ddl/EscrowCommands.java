package dev.ordo.sql.ddl;

import dev.ordo.sql.ast.AlterTableAction;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.deparse.Deparser;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.TypeKind;
import java.util.List;
import java.util.stream.Collectors;

/** Declares escrow columns, and keeps each with a valid type and the CHECK constraint that bounds it. */
final class EscrowCommands {

    private EscrowCommands() {}

    static void setEscrow(DdlContext context, Table table, AlterTableAction.SetEscrow action) {

        Column.Escrow escrow = switch (action.value()) {
            case FALSE -> null;
            case TRUE -> Column.Escrow.CHECKED;
            case UNCHECKED -> Column.Escrow.UNCHECKED;
            case OVERWRITE -> Column.Escrow.OVERWRITE;
        };
        context.editor.put(table.withColumn(table.getColumn(action.column()).withEscrow(escrow)));
    }

    /** Throws unless every escrow column of table is valid. */
    static void checkColumns(Table table) {
        for (Column column : table.columns()) {
            if (column.escrow() == null) {
                continue;
            }
            String subject = "escrow column \"%s\" of relation \"%s\"".formatted(column.name(), table.name());
            TypeKind kind = column.type().kind();
            if (column.addsDifferences() && kind != TypeKind.INTEGER && kind != TypeKind.NUMERIC) {
                throw new SqlException(
                                SqlState.DATATYPE_MISMATCH,
                                subject + " must be smallint, integer, bigint or numeric, not " + column.type())
                        .withHint(
                                "For a column that each sale only sets, such as updated_at, use SET (escrow = overwrite).");
            }
            Index primaryKey = table.findPrimaryKey();
            if (column.generation() != null
                    || column.identity() != Column.Identity.NONE
                    || (primaryKey != null && primaryKey.getColumnIds().contains(column.id()))) {
                throw new SqlException(
                        SqlState.INVALID_TABLE_DEFINITION, subject + " cannot be generated or in the primary key");
            }
            if (column.escrow() == Column.Escrow.CHECKED
                    && findBounds(table, column).isEmpty()) {
                throw new SqlException(
                                SqlState.INVALID_TABLE_DEFINITION, subject + " needs a validated CHECK constraint")
                        .withDetail("A bound that only the application checks is not enforced on an escrow column.")
                        .withHint(
                                "Add the bound as a CHECK constraint first. For a counter without a bound, use SET (escrow = unchecked).");
            }
        }
    }

    /** Lists the enforced bounds of each column that actions declare, since a framework's own CHECK may be the only one, and says what becomes of its row locks. */
    static void reportBounds(DdlContext context, Table table, List<AlterTableAction> actions) {
        for (AlterTableAction action : actions) {
            if (action instanceof AlterTableAction.SetEscrow set
                    && table.columns().stream()
                            .anyMatch(column -> column.name().equals(set.column()) && column.escrow() != null)) {
                if (set.value() == AlterTableAction.SetEscrow.Value.OVERWRITE) {
                    context.sendNotice(
                            "concurrent changes of column \"%s\" no longer conflict: the last commit sets its value"
                                    .formatted(set.column()));
                    continue;
                }

                context.sendNotice(
                        "FOR UPDATE on \"%s\" now takes a shared lock, which permits concurrent changes of escrow columns only"
                                .formatted(table.name()));
                if (set.value() == AlterTableAction.SetEscrow.Value.TRUE) {
                    context.sendNotice("the only bounds enforced on escrow column \"%s\" are: %s"
                            .formatted(set.column(), formatBounds(context, table, table.getColumn(set.column()))));
                }
            }
        }
    }

    private static List<CheckConstraint> findBounds(Table table, Column column) {
        return table.checks().stream()
                .filter(check -> check.isValidated() && check.condition().dependsOn(table, column))
                .toList();
    }

    private static String formatBounds(DdlContext context, Table table, Column column) {
        Deparser deparser = new Deparser(context.getCatalog(), context.searchPath, context.execution, true);
        return findBounds(table, column).stream()
                .map(check -> deparser.formatExpression(table, check.condition()))
                .collect(Collectors.joining("; "));
    }
}
