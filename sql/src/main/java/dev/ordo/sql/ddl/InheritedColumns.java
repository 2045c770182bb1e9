package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ast.AlterTableAction;
import dev.ordo.sql.ast.TableConstraint;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.List;
import java.util.function.Predicate;

/** Keeps the columns of partitions the same as those of their parent, apart from their order and ids. */
record InheritedColumns(DdlContext context) {
    /** Gives the column of the table with partitionOid the default or generation of column. As in PostgreSQL, an identity is not inherited. */
    void copyValueSource(Table parent, Column column, int partitionOid) {
        Table partition = context.getTable(partitionOid);
        Column copy = partition.getColumn(column.name());
        if (column.generation() != null) {
            context.editor.put(partition.withColumn(copy.withGeneration(new InheritedMembers(context)
                    .copyExpression(
                            parent,
                            column.generation(),
                            partition,
                            DdlSupport.ExpressionKind.IMMUTABLE,
                            column.type()))));
        } else if (column.defaultValue() != null && column.identity() == Column.Identity.NONE) {
            context.editor.put(partition.withColumn(copy.withDefault(column.defaultValue(), Column.Identity.NONE)));
        }
    }

    void checkSameColumns(Table parent, Table table) {
        for (Column column : table.columns()) {
            if (parent.findColumn(column.name()) == null) {
                throw SqlException.format(
                        SqlState.DATATYPE_MISMATCH,
                        "table \"%s\" contains column \"%s\" not found in parent \"%s\"",
                        table.name(),
                        column.name(),
                        parent.name());
            }
        }
        InheritedMembers members = new InheritedMembers(context);
        for (Column column : parent.columns()) {
            Column other = table.findColumn(column.name());
            String problem = other == null
                    ? "is missing"
                    : !other.type().equals(column.type())
                            ? "has a different type for"
                            : column.notNull() && !other.notNull()
                                    ? "lacks NOT NULL for"
                                    : !members.formatExpression(parent, column.generation())
                                                    .equals(members.formatExpression(table, other.generation()))
                                            ? "has a different generation expression for"
                                            : null;
            if (problem != null) {
                throw SqlException.format(
                        SqlState.DATATYPE_MISMATCH,
                        "child table \"%s\" %s column \"%s\"",
                        table.name(),
                        problem,
                        column.name());
            }
        }
    }

    /** Throws if action, which a statement applies to table, would make it differ from its parent or from its partitions. */
    void checkAction(Table table, AlterTableAction action, boolean isOnly) {
        boolean changesColumns = action instanceof AlterTableAction.AddColumn
                || action instanceof AlterTableAction.DropColumn
                || action instanceof AlterTableAction.RenameColumn
                || action instanceof AlterTableAction.SetType;
        if (table.partition() != null && changesColumns) {
            throw SqlException.format(
                            action instanceof AlterTableAction.AddColumn
                                    ? SqlState.WRONG_OBJECT_TYPE
                                    : SqlState.INVALID_TABLE_DEFINITION,
                            "cannot change the columns of partition \"%s\"",
                            table.name())
                    .withHint("Alter its partitioned table instead.");
        }
        if (table.partition() != null
                && action instanceof AlterTableAction.SetNotNull set
                && !set.notNull()
                && context.getTable(table.partition().parentOid())
                        .getColumn(set.column())
                        .notNull()) {
            throw SqlException.format(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "column \"%s\" is marked NOT NULL in parent table",
                    set.column());
        }
        boolean addsForeignKey = action instanceof AlterTableAction.AddConstraint(TableConstraint.ForeignKey _);
        boolean needsPartitions = changesColumns
                || addsForeignKey
                || action instanceof AlterTableAction.AddConstraint(TableConstraint.Check _)
                || action instanceof AlterTableAction.SetExpression
                || (action instanceof AlterTableAction.DropConstraint drop
                        && table.findConstraint(drop.name()) instanceof CheckConstraint)
                || (action instanceof AlterTableAction.SetNotNull set && !set.notNull());
        if (isOnly
                && needsPartitions
                && !Partitions.listChildren(context.getCatalog(), table).isEmpty()) {
            throw SqlException.format(
                            addsForeignKey ? SqlState.WRONG_OBJECT_TYPE : SqlState.INVALID_TABLE_DEFINITION,
                            "this change of \"%s\" must apply to its partitions too",
                            table.name())
                    .withHint("Do not specify the ONLY keyword.");
        }
        if (action instanceof AlterTableAction.SetType set && table.isPartitioned()) {
            checkNotInKey(table, table.getColumn(set.column()));
        }
    }

    /** Throws if actions have given the partition with tableOid another generation expression than its parent has. */
    void checkGenerations(int tableOid, List<AlterTableAction> actions) {
        Table table = context.getTable(tableOid);
        InheritedMembers members = new InheritedMembers(context);
        for (AlterTableAction action : actions) {
            if (table.partition() != null && action instanceof AlterTableAction.SetExpression set) {
                Table parent = context.getTable(table.partition().parentOid());
                StoredTree inherited = parent.getColumn(set.column()).generation();
                // A dump may set the expression of a partition before that of its parent.
                if (!(inherited == null && context.isRestore())
                        && !members.formatExpression(parent, inherited)
                                .equals(members.formatExpression(
                                        table, table.getColumn(set.column()).generation()))) {
                    throw SqlException.format(
                                    SqlState.INVALID_TABLE_DEFINITION,
                                    "cannot change the generation expression of inherited column \"%s\"",
                                    set.column())
                            .withHint("Alter its partitioned table instead.");
                }
            }
        }
    }

    static void checkNotInKey(Table table, Column column) {
        if (table.partitionKey() != null && table.partitionKey().usesColumn(table, column)) {
            throw SqlException.format(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "cannot drop or alter column \"%s\" because it is part of the partition key of relation \"%s\"",
                    column.name(),
                    table.name());
        }
    }

    /** Repeats on the partitions of oldParent what actions have done to its columns. */
    void alterPartitions(Table oldParent, List<AlterTableAction> actions, boolean isOnly) {
        Table parent = context.getTable(oldParent.oid());
        List<Column> addedColumns = parent.columns().stream()
                .filter(column -> column.id() > oldParent.lastColumnId())
                .toList();
        Predicate<String> isOld =
                name -> addedColumns.stream().noneMatch(column -> column.name().equals(name));
        List<AlterTableAction> repeatedActions = actions.stream()
                .filter(action -> switch (action) {
                    case AlterTableAction.DropColumn _, AlterTableAction.RenameColumn _, AlterTableAction.SetType _ ->
                        true;
                    case AlterTableAction.SetDefault set -> !isOnly && isOld.test(set.column());
                    case AlterTableAction.SetNotNull set -> isOld.test(set.column());
                    case AlterTableAction.SetExpression set -> isOld.test(set.column());
                    default -> false;
                })
                .toList();
        for (Table child : Partitions.listChildren(context.getCatalog(), parent)) {
            Table oldChild = new SchemaChangeCommands(context).requireNoChange(child);
            if (!repeatedActions.isEmpty() || !addedColumns.isEmpty()) {
                context.access.checkOwnership(oldChild);
            }
            repeatedActions.forEach(action -> checkAction(oldChild.withPartition(null), action, false));
            new TableCommands(context).applyActions(oldChild, repeatedActions);
            addedColumns.forEach(column -> addColumn(parent, column, context.getTable(child.oid())));
            for (Column column : parent.columns()) {
                Table current = context.getTable(child.oid());
                if (column.notNull() && !current.getColumn(column.name()).notNull()) {
                    context.access.checkOwnership(current);
                    new ColumnCommands(context).setNotNull(current, current.getColumn(column.name()), true);
                }
            }
            alterPartitions(oldChild, repeatedActions, false);
        }
        if (parent.isPartitioned()) {
            validateReferences(parent, actions);
        }
    }

    /** A conversion may have changed the referenced values in the partitions. */
    private void validateReferences(Table parent, List<AlterTableAction> actions) {
        for (ForeignKey key : context.getCatalog().getReferencingKeys(parent.oid())) {
            if (key.isValidated()
                    && actions.stream()
                            .anyMatch(action -> action instanceof AlterTableAction.SetType set
                                    && key.referencedColumnIds()
                                            .contains(parent.getColumn(set.column())
                                                    .id()))) {
                context.validateForeignKey(context.getTable(key.tableOid()), key);
            }
        }
    }

    private void addColumn(Table parent, Column column, Table partition) {
        if (column.identity() != Column.Identity.NONE) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION, "cannot add an identity column to a table that has partitions");
        }
        context.editor.put(partition.withColumn(Column.of(partition.lastColumnId() + 1, column.name(), column.type())
                .withNotNull(column.notNull())));
        copyValueSource(parent, column, partition.oid());
        new ColumnCommands(context).fillNewColumn(partition, context.getTable(partition.oid()));
    }
}
