package dev.ordo.sql.ddl;

import dev.ordo.sql.ast.ColumnDefinition;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.PartitionCommand;
import dev.ordo.sql.ast.PartitionCommand.Strategy;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.PartitionHash;
import dev.ordo.sql.catalog.PartitionKey;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableBuild;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Creates partitioned tables, and creates, attaches and detaches partitions. None of the latter changes the parent's definition. */
record PartitionCommands(DdlContext context) {
    void execute(PartitionCommand command) {
        switch (command) {
            case PartitionCommand.CreateRoot create -> {
                Table table = new TableCommands(context).createTable(create.table());
                if (table != null) {
                    defineKey(table, create.key());
                }
            }
            case PartitionCommand.CreatePartition create -> createPartition(create);
            case PartitionCommand.SetParent change -> setParent(change);
            case PartitionCommand.AttachIndex attach ->
                new InheritedMembers(context)
                        .attachIndex(getOwnedIndex(attach.parent()), getOwnedIndex(attach.partition()));
        }
    }

    private TableIndex getOwnedIndex(QualifiedName name) {
        TableIndex index = context.getCatalog().findIndex(name, context.searchPath);
        if (index == null) {
            throw SqlException.format(
                    SqlState.WRONG_OBJECT_TYPE,
                    "\"%s\" is not an index",
                    context.getRelation(name).name());
        }
        context.access.checkOwner(index.table());
        return index;
    }

    private void defineKey(Table table, PartitionCommand.Key clause) {
        if (clause.strategy() == Strategy.LIST && clause.elements().size() > 1) {
            throw new SqlException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "cannot use \"list\" partition strategy with more than one column");
        }
        PartitionKey key = new PartitionKey(
                clause.strategy(),
                clause.elements().stream()
                        .map(element -> new IndexCommands(context).createKey(table, element))
                        .toList());
        for (StoredTree expression : key.listExpressions()) {
            if (!BoundTrees.findAll(expression.decode(context.getCatalog()), BoundExpression.WholeRow.class)
                    .isEmpty()) {
                throw SqlException.unsupported("a whole row in a partition key");
            }
            if (expression.listColumns(table).isEmpty()) {
                throw new SqlException(
                        SqlState.INVALID_OBJECT_DEFINITION, "cannot use constant expression as partition key");
            }
        }
        if (table.columns().stream().anyMatch(column -> column.generation() != null && key.usesColumn(table, column))) {
            throw new SqlException(SqlState.INVALID_OBJECT_DEFINITION, "cannot use generated column in partition key");
        }
        for (SqlType type : key.listTypes()) {
            if (key.strategy() == Strategy.HASH && !PartitionHash.isSupported(type)) {
                throw SqlException.unsupported("hash partitioning by the type " + type.displayName());
            }
        }
        context.editor.put(table.withPartitionKey(key));
    }

    private Table getParent(QualifiedName name, SqlState errorState) {
        Table parent = context.getTableForChange(name);
        if (!parent.isPartitioned()) {
            throw SqlException.format(errorState, "table \"%s\" is not partitioned", parent.name());
        }
        return parent;
    }

    private void createPartition(PartitionCommand.CreatePartition command) {
        DdlStatement.CreateTable statement = command.table();
        Schema schema = context.getCreationSchema(statement.name());
        if (!context.checkRelationName(schema.oid(), statement.name().name(), statement.ifNotExists())) {
            return;
        }
        Table parent = getParent(command.parent(), SqlState.INVALID_OBJECT_DEFINITION);
        List<Column> columns = new ArrayList<>();
        parent.columns()
                .forEach(column -> columns.add(Column.of(columns.size() + 1, column.name(), column.type())
                        .withNotNull(column.notNull())));
        int oid = new TableCommands(context)
                .putEmptyTable(schema, statement.name().name(), columns)
                .oid();
        parent.columns().forEach(column -> new InheritedColumns(context).copyValueSource(parent, column, oid));
        for (ColumnDefinition options : statement.columns()) {
            Table table = context.getTable(oid);
            Column column = table.getColumn(options.name());
            if (options.identity() != null
                    || options.generation() != null
                    || (options.defaultValue() != null && column.generation() != null)) {
                throw SqlException.unsupported("a partition's own identity or generated column");
            }
            context.editor.put(table.withColumn(column.withNotNull(column.notNull() || options.notNull())));
            new ColumnCommands(context).defineValueSource(oid, options);
        }
        if (command.key() != null) {
            defineKey(context.getTable(oid), command.key());
        }
        addPartition(parent, context.getTable(oid), command.bound());
        statement
                .constraints()
                .forEach(
                        constraint -> new ConstraintCommands(context).addConstraint(context.getTable(oid), constraint));
    }

    private void honorTableLocks(Table parent, Table partition) {
        context.execution
                .getRowLocker()
                .honorTableLocks(Stream.concat(
                                Stream.of(partition), Partitions.listPathToRoot(context.getCatalog(), parent).stream())
                        .map(Table::oid)
                        .toList());
    }

    private void addPartition(Table parent, Table table, PartitionCommand.Bound bound) {
        honorTableLocks(parent, table);
        Table defaultPartition = Partitions.findDefault(context.getCatalog(), parent);
        context.editor.put(new PartitionBounds(context, parent).assignBound(table, bound));
        // A concurrent change of an ancestor's bounds checks neither the rows of table nor those that this transaction
        // will add.
        var _ = Partitions.lookUpBounds(context.getCatalog(), context.getTable(table.oid()));
        if (defaultPartition != null) {
            checkRows(defaultPartition, "updated partition constraint for default partition");
        }
        checkRows(context.getTable(table.oid()), "partition constraint of relation");
        new InheritedMembers(context).inheritAll(parent, table.oid());
    }

    private void checkRows(Table table, String constraintDescription) {
        for (Table storedLeaf : Partitions.listLeaves(context.getCatalog(), table)) {
            Table leaf = new SchemaChangeCommands(context).requireNoChange(storedLeaf);
            try {
                if (!context.tryRunBuild(TableBuild.ofPartitionBounds(leaf))) {
                    context.support.validatePartitionBounds(context.getCatalog(), leaf);
                }
            } catch (SqlException e) {
                throw e.state() != SqlState.CHECK_VIOLATION
                        ? e
                        : SqlException.format(
                                        e.state(),
                                        "%s \"%s\" is violated by some row",
                                        constraintDescription,
                                        leaf.name())
                                .withTable(leaf.name());
            }
        }
    }

    private void setParent(PartitionCommand.SetParent command) {
        if (command.ifExists() && context.getCatalog().findRelation(command.parent(), context.searchPath) == null) {
            context.sendNotice("relation \"" + command.parent() + "\" does not exist, skipping");
            return;
        }
        Table parent = getParent(command.parent(), SqlState.INVALID_OBJECT_DEFINITION);
        Table table = context.getTableForChange(command.partition());
        if (command.bound() == null) {
            detachPartition(parent, table);
            return;
        }
        if (table.partition() != null) {
            throw SqlException.format(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is already a partition", table.name());
        }
        if (Partitions.listPathToRoot(context.getCatalog(), parent).getLast().oid() == table.oid()) {
            throw new SqlException(SqlState.DUPLICATE_TABLE, "circular inheritance not allowed");
        }
        new InheritedColumns(context).checkSameColumns(parent, table);
        for (CheckConstraint check : parent.checks()) {
            if (!(table.findConstraint(check.name()) instanceof CheckConstraint)) {
                throw SqlException.format(
                        SqlState.DATATYPE_MISMATCH, "child table is missing constraint \"%s\"", check.name());
            }
        }
        addPartition(parent, table, command.bound());
    }

    private void detachPartition(Table parent, Table table) {
        if (table.partition() == null || table.partition().parentOid() != parent.oid()) {
            throw SqlException.format(
                    SqlState.UNDEFINED_TABLE,
                    "relation \"%s\" is not a partition of relation \"%s\"",
                    table.name(),
                    parent.name());
        }
        for (ForeignKey key : Partitions.listReferencingKeys(context.getCatalog(), parent)) {
            for (Table leaf : Partitions.listLeaves(context.getCatalog(), table)) {
                context.support.checkUnreferenced(context.getCatalog(), leaf, key);
            }
        }
        honorTableLocks(parent, table);
        context.editor.put(table.withPartition(null));
        table.triggers().stream()
                .filter(trigger -> Partitions.findParentMemberOid(table, trigger.oid()) != 0)
                .forEach(trigger -> new DropCommands(context, false).dropTrigger(table.oid(), trigger));
    }
}
