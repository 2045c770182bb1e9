package dev.ordo.sql.ddl;

import dev.ordo.sql.TransactionLocks;
import dev.ordo.sql.ast.AlterTableAction;
import dev.ordo.sql.ast.ColumnDefinition;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.DdlStatement.TriggerTiming;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.TableConstraint;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Materialization;
import dev.ordo.sql.catalog.Partitions;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableBuild;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.table.RowChanges;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** CREATE TABLE, ALTER TABLE and TRUNCATE. */
final class TableCommands {
    private static final int LAST_ACTION_RANK = 5;
    private static final int FOREIGN_KEY_RANK = 2;

    private final DdlContext context;
    private final ColumnCommands columns;
    private final ConstraintCommands constraints;

    TableCommands(DdlContext context) {
        this.context = context;
        this.columns = new ColumnCommands(context);
        this.constraints = new ConstraintCommands(context);
    }

    /** Returns null if IF NOT EXISTS skips the table. */
    @Nullable
    Table createTable(DdlStatement.CreateTable statement) {
        Schema schema = context.getCreationSchema(statement.name());
        if (!context.checkRelationName(schema.oid(), statement.name().name(), statement.ifNotExists())) {
            return null;
        }
        List<TableTemplate> templates = statement.likeClauses().stream()
                .map(clause -> TableTemplate.resolve(context, clause))
                .toList();
        int tableOid = putEmptyTable(
                        schema, statement.name().name(), createPlainColumns(statement.columns(), templates))
                .oid();
        statement.columns().forEach(definition -> columns.defineValueSource(tableOid, definition));
        templates.forEach(template -> template.copyColumnProperties(tableOid));
        ColumnCommands.checkGenerations(context.getCatalog(), context.getTable(tableOid));

        // A foreign key may refer to a key of this table, and a unique constraint may repeat the primary key.
        Set<List<Object>> keyDefinitions = new HashSet<>();
        for (int rank = 0; rank <= FOREIGN_KEY_RANK; rank++) {
            if (rank == FOREIGN_KEY_RANK) {
                templates.forEach(template -> template.copyMembers(tableOid));
            }
            for (TableConstraint constraint : statement.constraints()) {
                if (getCreationRank(constraint) == rank && !isRedundant(constraint, keyDefinitions)) {
                    constraints.addConstraint(context.getTable(tableOid), constraint);
                }
            }
        }
        return context.getTable(tableOid);
    }

    private List<Column> createPlainColumns(List<ColumnDefinition> definitions, List<TableTemplate> templates) {
        List<Column> plainColumns = new ArrayList<>();
        for (int index = 0; index <= definitions.size(); index++) {
            for (TableTemplate template : templates) {
                if (template.clause().columnIndex() == index) {
                    template.addPlainColumns(plainColumns);
                }
            }
            if (index < definitions.size()) {
                plainColumns.add(columns.createPlainColumn(plainColumns.size() + 1, definitions.get(index)));
            }
        }
        return plainColumns;
    }

    /** Adds a key to keyDefinitions, and returns whether it only repeats an earlier one. */
    private static boolean isRedundant(TableConstraint constraint, Set<List<Object>> keyDefinitions) {
        return constraint instanceof TableConstraint.Key key
                && !keyDefinitions.add(List.of(key.columns(), key.deferrability()))
                && !key.isPrimary()
                && key.name() == null;
    }

    private static int getCreationRank(TableConstraint constraint) {
        return switch (constraint) {
            case TableConstraint.Key key -> key.isPrimary() ? 0 : 1;
            case TableConstraint.Exclusion _ -> 1;
            case TableConstraint.Check _, TableConstraint.ForeignKey _ -> FOREIGN_KEY_RANK;
        };
    }

    Table putEmptyTable(Schema schema, String name, List<Column> tableColumns) {
        ColumnCommands.checkColumns(tableColumns);
        tableColumns.forEach(column -> ColumnCommands.checkColumnName(column.name()));
        Table table = new Table(
                context.createHeader(schema, name),
                context.editor.allocateStorageId(),
                tableColumns.size(),
                List.copyOf(tableColumns),
                List.of(),
                List.of(),
                List.of(),
                false,
                List.of(),
                null,
                null,
                null,
                null);
        context.editor.put(table);
        return table;
    }

    /** Returns the command tag. */
    String createTableAs(DdlStatement.CreateTableAs statement) {
        Schema schema = context.getCreationSchema(statement.name());
        if (!context.checkRelationName(schema.oid(), statement.name().name(), statement.ifNotExists())) {
            return DdlExecutor.getCommandTag(statement);
        }
        Catalog queryCatalog = context.getCatalog();
        BoundStatement query = context.support.analyzeStatement(queryCatalog, statement.query(), null);
        Table table = putEmptyTable(
                schema, statement.name().name(), ViewCommands.createColumns(query, statement.columnNames()));
        if (statement.isMaterializedView()) {
            ViewCommands.checkNoModification(statement.query());
            table = table.withMaterialization(new Materialization(StoredTree.of(query), statement.withData()));
            context.editor.put(table);
        }
        if (!statement.withData()) {
            return DdlExecutor.getCommandTag(statement);
        }
        TableBuild copy = TableCopy.findBuild(context, queryCatalog, statement.query(), table);
        if (copy != null && context.tryRunBuild(copy)) {
            OptionalLong copiedCount =
                    Objects.requireNonNull(context.execution.findTableBuilds()).certifyKeyCount();
            return copiedCount.isPresent() ? "SELECT " + copiedCount.getAsLong() : DdlExecutor.getCommandTag(statement);
        }
        Consumer<@Nullable Object[]> writer = context.support.openRowWriter(context.getCatalog(), table);
        long[] rowCount = {0};
        context.support.runQuery(queryCatalog, statement.query(), row -> {
            writer.accept(row);
            rowCount[0]++;
        });
        return "SELECT " + rowCount[0];
    }

    void alterTable(DdlStatement.AlterTable statement) {
        if (statement.ifExists() && context.getCatalog().findRelation(statement.name(), context.searchPath) == null) {
            context.sendNotice("relation \"" + statement.name() + "\" does not exist, skipping");
            return;
        }
        if (context.getRelation(statement.name()) instanceof View) {
            throw SqlException.unsupported("this form of ALTER TABLE on the view \"" + statement.name() + "\"");
        }
        Table oldTable = statement.actions().stream().allMatch(AlterTableAction.RenameColumn.class::isInstance)
                ? context.getStoredRelationForChange(statement.name())
                : context.getTableForChange(statement.name());
        InheritedColumns inheritedColumns = new InheritedColumns(context);
        statement
                .actions()
                .forEach(action -> inheritedColumns.checkAction(
                        oldTable, action, statement.name().isOnly()));
        // The rows of partitions get the default of ADD COLUMN, and not one that a later action sets.
        for (List<AlterTableAction> actions : oldTable.isPartitioned()
                ? splitAtNewDefaults(oldTable, statement.actions())
                : List.of(statement.actions())) {
            Table table = context.getTable(oldTable.oid());
            applyActions(table, actions);
            inheritedColumns.alterPartitions(table, actions, statement.name().isOnly());
        }
        inheritedColumns.checkGenerations(oldTable.oid(), statement.actions());
        for (AlterTableAction action : statement.actions()) {
            if (action instanceof AlterTableAction.SetTriggersEnabled set
                    && !statement.name().isOnly()) {
                oldTable.triggers().stream()
                        .filter(trigger -> set.name() == null || set.name().equals(trigger.name()))
                        .forEach(trigger -> new InheritedMembers(context)
                                .setCopiesEnabled(oldTable, trigger.oid(), set.isEnabled()));
            }
        }
    }

    private static Collection<List<AlterTableAction>> splitAtNewDefaults(Table table, List<AlterTableAction> actions) {
        return actions.stream()
                .collect(Collectors.partitioningBy(action -> (action instanceof AlterTableAction.SetDefault
                                || action instanceof AlterTableAction.SetExpression)
                        && getActionRank(action, table, Set.of()) > 0))
                .values();
    }

    void applyActions(Table oldTable, List<AlterTableAction> actions) {
        int tableOid = oldTable.oid();

        Set<String> conversionInputs = new HashSet<>();
        for (AlterTableAction action : actions) {
            if (action instanceof AlterTableAction.SetType set && set.conversion() != null) {
                DdlContext.getColumnNames(set.conversion()).stream()
                        .filter(name -> !name.equals(set.column()))
                        .forEach(conversionInputs::add);
            }
        }

        // As in PostgreSQL, drops come first, then type changes, and new constraints can use new columns.
        for (int rank = 0; rank <= LAST_ACTION_RANK; rank++) {
            List<ColumnTypeChange> typeChanges = new ArrayList<>();
            for (AlterTableAction action : actions) {
                if (getActionRank(action, oldTable, conversionInputs) == rank) {
                    applyAction(context.getTable(tableOid), action, typeChanges);
                } else if (rank == 0 && action instanceof AlterTableAction.DropColumn drop) {
                    Table table = context.getTable(tableOid);
                    new DropCommands(context, drop.cascade()).dropColumnUsers(table, table.getColumn(drop.column()));
                }
            }
            if (!typeChanges.isEmpty()) {
                ColumnTypeChange.applyAll(context, context.getTable(tableOid), typeChanges);
            }
        }
        EscrowCommands.checkColumns(context.getTable(tableOid));
        EscrowCommands.reportBounds(context, context.getTable(tableOid), actions);
    }

    /** @param conversionInputs the columns that a USING clause reads, which are dropped only after it has run */
    private static int getActionRank(AlterTableAction action, Table oldTable, Set<String> conversionInputs) {
        return switch (action) {
            case AlterTableAction.DropColumn drop when conversionInputs.contains(drop.column()) -> 2;
            case AlterTableAction.DropColumn _, AlterTableAction.DropConstraint _, AlterTableAction.DropIdentity _ -> 0;
            case AlterTableAction.SetDefault set
            when set.value() == null && oldTable.findColumn(set.column()) != null -> 0;
            case AlterTableAction.SetNotNull set when !set.notNull() && oldTable.findColumn(set.column()) != null -> 0;
            case AlterTableAction.SetExpression set when set.value() == null -> 0;
            case AlterTableAction.SetType _ -> 1;
            case AlterTableAction.AddColumn _ -> 3;
            case AlterTableAction.AddConstraint _, AlterTableAction.ValidateConstraint _ -> LAST_ACTION_RANK;
            default -> 4;
        };
    }

    /** Applies action, or adds it to typeChanges, which are applied together. */
    private void applyAction(Table table, AlterTableAction action, List<ColumnTypeChange> typeChanges) {
        switch (action) {
            case AlterTableAction.AddColumn add -> columns.addColumn(table, add);
            case AlterTableAction.DropColumn drop -> new DropCommands(context, drop.cascade()).dropColumn(table, drop);
            case AlterTableAction.RenameColumn rename -> columns.renameColumn(table, rename);
            case AlterTableAction.SetDefault set -> columns.setDefault(table, set);
            case AlterTableAction.SetNotNull set ->
                columns.setNotNull(table, table.getColumn(set.column()), set.notNull());
            case AlterTableAction.SetType set -> typeChanges.add(new ColumnTypeChange(context, table, set));
            case AlterTableAction.SetExpression set -> columns.setExpression(table, set);
            case AlterTableAction.SetEscrow set -> EscrowCommands.setEscrow(context, table, set);
            case AlterTableAction.AddIdentity add -> columns.addIdentity(table, add);
            case AlterTableAction.SetReplicaIdentity identity ->
                new PublicationCommands(context).setIdentity(table, identity.isFull());
            case AlterTableAction.SetRowSecurity set -> new PolicyCommands(context).setRowSecurity(table, set);
            case AlterTableAction.SetTriggersEnabled set -> new TriggerCommands(context).setEnabled(table, set);
            case AlterTableAction.AlterIdentity alter -> columns.alterIdentity(table, alter);
            case AlterTableAction.DropIdentity drop -> columns.dropIdentity(table, drop);
            case AlterTableAction.AddConstraint add -> constraints.addConstraint(table, add.constraint());
            case AlterTableAction.DropConstraint drop ->
                new DropCommands(context, drop.cascade()).dropConstraint(table, drop);
            case AlterTableAction.RenameConstraint rename ->
                constraints.renameMember(
                        table, ConstraintCommands.getConstraint(table, rename.name()), rename.newName());
            case AlterTableAction.ValidateConstraint validate ->
                constraints.completeMember(table, ConstraintCommands.getValidatableConstraint(table, validate.name()));
        }
    }

    void truncate(DdlStatement.Truncate statement) {
        List<Integer> tableOids = new ArrayList<>(statement.tables().stream()
                .flatMap(name -> listTruncatedTables(name).stream())
                .map(Table::oid)
                .distinct()
                .toList());
        int listedCount = tableOids.size();
        for (int position = 0; position < tableOids.size(); position++) {
            for (ForeignKey key :
                    Partitions.listPathToRoot(context.getCatalog(), context.getTable(tableOids.get(position))).stream()
                            .flatMap(table -> context.getCatalog().getReferencingKeys(table.oid()).stream())
                            .toList()) {
                if (!tableOids.contains(key.tableOid())) {
                    String referencingName = context.getTable(key.tableOid()).name();
                    if (!statement.cascade()) {
                        throw new SqlException(
                                        SqlState.FEATURE_NOT_SUPPORTED,
                                        "cannot truncate a table referenced in a foreign key constraint")
                                .withDetail("Table \"%s\" references \"%s\"."
                                        .formatted(
                                                referencingName,
                                                context.getTable(key.referencedTableOid())
                                                        .name()))
                                .withHint("Truncate table \"%s\" at the same time, or use TRUNCATE ... CASCADE."
                                        .formatted(referencingName));
                    }
                    context.sendNotice("truncate cascades to table \"" + referencingName + "\"");
                    tableOids.add(key.tableOid());
                }
            }
        }
        // The privilege on a partitioned table covers its partitions.
        Stream.concat(
                        statement.tables().stream().map(context::getTable),
                        tableOids.stream().skip(listedCount).map(context::getTable))
                .forEach(table -> context.access.checkPrivilege(table, Privilege.TRUNCATE));
        List<Table> tablesWithTriggers = tableOids.stream()
                .map(context::getTable)
                .filter(table -> !table.triggers().isEmpty())
                .toList();
        for (Table table : tablesWithTriggers) {
            if (context.support.fireTruncateTriggers(table, TriggerTiming.BEFORE)) {
                throw SqlException.unsupported("DDL, TRUNCATE or setval in a BEFORE TRUNCATE trigger");
            }
        }
        new TableStorage(context)
                .truncate(
                        tableOids.stream()
                                .map(oid -> new SchemaChangeCommands(context).requireNoChange(context.getTable(oid)))
                                .toList(),
                        statement);
        if (statement.restartIdentity()) {
            for (int oid : tableOids) {
                for (Column column : context.getTable(oid).columns()) {
                    context.getCatalog()
                            .getOwnedSequences(oid, column.id())
                            .forEach(new SequenceCommands(context)::restart);
                }
            }
        }
        tablesWithTriggers.forEach(table -> context.support.fireTruncateTriggers(table, TriggerTiming.AFTER));
    }

    private List<Table> listTruncatedTables(QualifiedName name) {
        Table table = context.getTable(name);
        if (name.isOnly() && table.isPartitioned()) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "cannot truncate only a partitioned table");
        }
        return Partitions.listTree(context.getCatalog(), table);
    }

    void checkTables(DdlStatement.Maintenance statement) {
        List<Privilege> privileges =
                statement.privileges().stream().map(Privilege::valueOf).toList();
        for (QualifiedName name : statement.tables()) {
            Relation relation = context.getRelation(name);
            context.access.checkSchemaUsage(relation);
            checkAnyPrivilege(context.access, relation, privileges);
            if (statement.isExclusive()) {
                lockRelation(relation, statement.waits());
            }
            Query.LockStrength strength = statement.rowStrength();
            if (strength != null) {
                Set<Integer> lockedOids = new LinkedHashSet<>();
                addLockedRelations(relation, privileges, lockedOids);
                context.execution
                        .getRowLocker()
                        .lockTables(lockedOids, RowChanges.getLockMode(strength), !statement.waits());
            }
        }
    }

    private static void checkAnyPrivilege(AccessControl access, Relation relation, List<Privilege> privileges) {
        if (!privileges.isEmpty()
                && privileges.stream().noneMatch(privilege -> access.hasPrivilege(relation, privilege))) {
            access.checkPrivilege(relation, privileges.getFirst());
        }
    }

    /** Adds relation, its partitions and the relations under a view to lockedOids. As in PostgreSQL, the view's owner needs privileges on those. */
    private void addLockedRelations(Relation relation, List<Privilege> privileges, Set<Integer> lockedOids) {
        Catalog catalog = context.getCatalog();
        if (relation instanceof Table table) {
            Partitions.listTree(catalog, table).forEach(member -> lockedOids.add(member.oid()));
        } else if (relation instanceof View view && lockedOids.add(view.oid())) {
            AccessControl access = view.isOptionOn(View.SECURITY_INVOKER)
                    ? context.access
                    : new AccessControl(catalog, catalog.getRole(view.header().ownerOid()));
            for (var dependency : view.query().getDependencies()) {
                if (catalog.findObject(dependency.oid()) instanceof Relation input
                        && (input instanceof View
                                || (input instanceof Table table && table.materialization() == null))) {
                    checkAnyPrivilege(access, input, privileges);
                    addLockedRelations(input, privileges, lockedOids);
                }
            }
        }
    }

    /** Excludes only other such locks. Certification cannot replace them, because they may guard the work of another connection. */
    void lockRelation(Relation relation, boolean waits) {
        TransactionLocks locks = context.execution.getTransactionLocks();
        Object[] key = {TransactionLocks.RELATION_LOCK_CLASS, (long) relation.oid()};
        if (!locks.acquire(key, false, waits)) {
            throw new SqlException(
                    SqlState.LOCK_NOT_AVAILABLE, "could not obtain lock on relation \"" + relation.name() + "\"");
        }
    }
}
