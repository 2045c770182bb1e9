package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ast.AlterTableAction;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.TableConstraint;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogKeys;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.ReachableRoutines;
import dev.ordo.sql.catalog.SchemaChange;
import dev.ordo.sql.catalog.SchemaEvent;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.catalog.TableMember;
import dev.ordo.sql.error.ReplayDeniedException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of an online schema change, which {@link SchemaChangeDriver} issues. They remain for the
 * expressions that a {@link dev.ordo.sql.catalog.TableBuild} cannot evaluate, and for the changes that an upgrade leaves.
 *
 * <p>START stores the new index or constraint, so that writers maintain it. Every transaction reads
 * the catalog version, so no writer with an older catalog commits afterwards. Each STEP then covers
 * some older rows, and FINISH publishes the result. CANCEL removes every trace.
 */
final class SchemaChangeCommands {
    static final String IN_PROGRESS_PREFIX = "schema change ";
    private final DdlContext context;

    SchemaChangeCommands(DdlContext context) {
        this.context = context;
    }

    /** Returns the table of {@code statement} if it can be changed online, otherwise null. */
    static @Nullable QualifiedName findOnlineTarget(DdlStatement statement) {
        if (statement instanceof DdlStatement.CreateIndex create) {
            return create.table();
        }
        if (statement instanceof DdlStatement.AlterTable alter
                && !alter.actions().isEmpty()) {
            List<AlterTableAction> actions = alter.actions();
            boolean isEligible = actions.stream().allMatch(SchemaChangeCommands::isOnlineAddition)
                    || actions.stream().allMatch(AlterTableAction.ValidateConstraint.class::isInstance);
            return isEligible ? alter.name() : null;
        }
        return null;
    }

    private static boolean isOnlineAddition(AlterTableAction action) {
        return (action instanceof AlterTableAction.AddConstraint add
                        && ConstraintCommands.needsCompletion(add.constraint()))
                || (action instanceof AlterTableAction.SetNotNull set && set.notNull());
    }

    /** Runs the statement of start with builds at all sites, and returns its tag. Returns null, without an effect, if it needs or allows none. */
    @Nullable
    String tryRunWithBuilds(DdlStatement.StartSchemaChange start) {
        QualifiedName name = findOnlineTarget(start.statement());

        // The first attempt may have conflicted because it had to undo the build of an earlier action.
        boolean isRepeatedList = start.isForcedOnline()
                && start.statement() instanceof DdlStatement.AlterTable alter
                && alter.actions().size() > 1;
        // No build checks an exclusion constraint, so the lock below would cost a commit latency in vain.
        boolean addsExclusion = start.statement() instanceof DdlStatement.AlterTable alter
                && alter.actions().stream()
                        .anyMatch(action ->
                                action instanceof AlterTableAction.AddConstraint(TableConstraint.Exclusion _));
        if (name == null
                || isRepeatedList
                || addsExclusion
                || !(context.getCatalog().findRelation(name, context.searchPath) instanceof Table table)
                || !context.canBuildFrom(table, DdlContext.MAX_TRANSACTIONAL_ROW_COUNT)) {
            return null;
        }
        context.access.checkOwner(table);
        new TableCommands(context)
                .lockRelation(table, true); // Of two concurrent builds on one table, only one could commit.
        int savepoint = context.transaction.createSavepoint();
        context.requiresBuilds = true;
        try {
            return DdlExecutor.execute(start.statement(), context);
        } catch (ReplayDeniedException _) {
            context.transaction.rollbackToSavepoint(savepoint);
            return null;
        }
    }

    /** Returns the tag of the statement if it has completed, otherwise that of the pending change. */
    String start(DdlStatement.StartSchemaChange start) {
        DdlStatement statement = start.statement();
        QualifiedName name = findOnlineTarget(statement);
        if (name == null || context.getCatalog().findRelation(name, context.searchPath) == null) {
            return DdlExecutor.execute(statement, context);
        }
        Table table = statement instanceof DdlStatement.CreateIndex
                ? context.getStoredRelationForChange(name)
                : context.getTableForChange(name);
        if (table.isPartitioned()) {
            return DdlExecutor.execute(statement, context);
        }
        if (!start.isForcedOnline()
                && !context.support
                        .withUnrecordedReads()
                        .hasMoreRowsThan(table, DdlContext.MAX_TRANSACTIONAL_ROW_COUNT)) {
            return DdlExecutor.execute(statement, context);
        }
        SchemaChange change = statement instanceof DdlStatement.CreateIndex create
                ? startIndex(table, create)
                : startActions(table, ((DdlStatement.AlterTable) statement).actions());
        if (change.memberOids().isEmpty()) {
            return DdlExecutor.getCommandTag(statement);
        }
        context.execution.reportSchemaEvent(new SchemaEvent.OnlineChangeStart(change.oid()));
        return putChange(change);
    }

    private String putChange(SchemaChange change) {
        context.editor.put(change);
        SchemaChangeProgress.createInitial(context.execution.getTransactionTimestamp())
                .write(context.transaction, change);
        return SchemaChangeDriver.formatPendingTag(change.oid());
    }

    /** Starts to fill an outdated index. Returns the tag of the pending change, or the final one if there is nothing to do. */
    String startRebuild(int indexOid, boolean isAutomatic) {
        TableIndex found = context.getCatalog().findIndex(indexOid);
        if (found == null || !found.index().isOutdated()) {
            return "SCHEMA CHANGE";
        }
        context.access.checkOwnership(found.table());
        Table table = requireNoChange(found.table());
        if (isAutomatic) {
            ReachableRoutines.findAmbiguousName(
                            ReachableRoutines.listForIndex(found.index(), context.getCatalog()), context.getCatalog())
                    .ifPresent(name -> {
                        throw createSettingError("search_path, since several schemas have \"" + name + "\"");
                    });
        }
        return putChange(new SchemaChange(
                context.editor.allocateOid(), table.oid(), List.of(indexOid), List.of(), false, null, isAutomatic));
    }

    private static SqlException createSettingError(String setting) {
        return new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the keys of the index depend on the session's " + setting);
    }

    private SchemaChange startIndex(Table table, DdlStatement.CreateIndex statement) {
        Index index = new IndexCommands(context).defineIndex(table, statement);
        List<Integer> memberOids = index == null ? List.of() : List.of(putMember(table.oid(), index));
        return new SchemaChange(context.editor.allocateOid(), table.oid(), memberOids, List.of(), true);
    }

    private SchemaChange startActions(Table table, List<AlterTableAction> actions) {
        List<Integer> memberOids = new ArrayList<>();
        List<Column> notNullColumns = new ArrayList<>();
        for (AlterTableAction action : actions) {
            if (action instanceof AlterTableAction.AddConstraint add) {
                TableMember member = new ConstraintCommands(context)
                        .defineConstraint(context.getTable(table.oid()), add.constraint());
                memberOids.add(putMember(table.oid(), member));
                if (member instanceof Index index && index.kind() == Index.Kind.PRIMARY_KEY) {
                    index.getColumnIds().forEach(columnId -> notNullColumns.add(table.getColumn(columnId)));
                }
            } else if (action instanceof AlterTableAction.SetNotNull set) {
                notNullColumns.add(table.getColumn(set.column()));
            } else if (action instanceof AlterTableAction.ValidateConstraint validate) {
                TableMember member = ConstraintCommands.getValidatableConstraint(table, validate.name());
                if (!member.isComplete()) {
                    memberOids.add(member.oid());
                }
            }
        }
        notNullColumns.removeIf(Column::notNull);
        if (!notNullColumns.isEmpty()) {
            memberOids.add(putMember(table.oid(), createNotNullCheck(context.getTable(table.oid()), notNullColumns)));
        }
        return new SchemaChange(
                context.editor.allocateOid(),
                table.oid(),
                List.copyOf(memberOids),
                notNullColumns.stream().map(Column::id).toList(),
                isOnlineAddition(actions.getFirst()));
    }

    private CheckConstraint createNotNullCheck(Table table, List<Column> columns) {
        String condition = columns.stream()
                .map(column -> Identifiers.quote(column.name()) + " IS NOT NULL")
                .collect(Collectors.joining(" AND "));
        String name = NameGenerator.generateName(
                context.getCatalog(), table, columns.stream().map(Column::name).toList(), "not_null");
        return new CheckConstraint(
                context.editor.allocateOid(),
                name,
                context.prepareForStorage(
                        table, Parser.parseExpression(condition), DdlSupport.ExpressionKind.CHECK, Types.BOOL),
                false);
    }

    private int putMember(int tableOid, TableMember member) {
        context.editor.put(context.getTable(tableOid).withMember(member));
        return member.oid();
    }

    private SchemaChange getOwnedChange(int oid) {
        if (!(context.getCatalog().findObject(oid) instanceof SchemaChange change)) {
            throw new SqlException(SqlState.QUERY_CANCELED, "schema change " + oid + " was canceled");
        }
        context.access.checkOwnership(context.getTable(change.tableOid()));
        return change;
    }

    /** Returns the members of {@code change}, without its temporary NOT NULL check, which is the last. */
    private List<TableMember> getMembers(SchemaChange change) {
        Table table = context.getTable(change.tableOid());
        return change.memberOids().stream()
                .limit(change.memberOids().size() - (change.notNullColumnIds().isEmpty() ? 0 : 1))
                .map(oid -> Objects.requireNonNull(table.findMember(oid)))
                .toList();
    }

    /** Processes the next rows, and returns a tag that tells whether any are left. The catalog does not change. */
    String advance(DdlStatement.AdvanceSchemaChange step) {
        SchemaChange change = getOwnedChange(step.oid());
        SchemaChangeProgress progress = SchemaChangeProgress.read(context.transaction, change);
        if (!progress.isComplete()) {
            byte[] lastKey = progress.lastKey() != null
                    ? progress.lastKey()
                    : context.support.withUnrecordedReads().findLastRowKey(context.getTable(change.tableOid()));
            byte[] nextKey = processRows(change, progress.nextKey(), step.rowCount());
            boolean isComplete = nextKey == null || lastKey == null || Arrays.compareUnsigned(nextKey, lastKey) > 0;
            progress =
                    new SchemaChangeProgress(context.execution.getTransactionTimestamp(), isComplete, nextKey, lastKey);
            progress.write(context.transaction, change);
        }
        return progress.isComplete()
                ? SchemaChangeDriver.COMPLETE_TAG
                : SchemaChangeDriver.formatPendingTag(change.oid());
    }

    /**
     * Checks and indexes rowCount rows, and returns the next key. A check needs no read set, because
     * a writer checks any row that it changes meanwhile. An index entry of a changed row would be stale.
     */
    private byte @Nullable [] processRows(SchemaChange change, byte @Nullable [] startKey, int rowCount) {
        Catalog catalog = context.getCatalog();
        Table table = context.getTable(change.tableOid());
        DdlSupport unrecorded = context.support.withUnrecordedReads();
        RowValidator validator = new RowValidator(context, table);
        change.notNullColumnIds().forEach(columnId -> validator.requireNotNull(table.getColumn(columnId)));
        byte[] nextKey = null;
        for (TableMember member : getMembers(change)) {
            switch (member) {
                case Index index -> {
                    if (change.isAutomatic()
                            && unrecorded.dependsOnTimeZone(catalog, table, index, startKey, rowCount)) {
                        throw createSettingError("TimeZone");
                    }
                    nextKey = context.support.backfillIndex(catalog, table, index, startKey, rowCount);
                }
                case CheckConstraint check -> validator.requireCheck(check);
                case ForeignKey key -> validator.require(unrecorded.openForeignKeyChecker(catalog, table, key));
            }
        }
        return validator.hasRequirements()
                ? unrecorded.scanRowBatch(catalog, table, startKey, rowCount, validator::checkRow)
                : nextKey;
    }

    void finish(int oid) {
        SchemaChange change = getOwnedChange(oid);
        if (!SchemaChangeProgress.read(context.transaction, change).isComplete()) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "schema change " + oid + " has rows left to process");
        }
        Table table = context.getTable(change.tableOid());
        for (TableMember member : getMembers(change)) {
            table = table.withMember(member.markComplete());
        }
        for (int columnId : change.notNullColumnIds()) {
            table = table.withColumn(table.getColumn(columnId).withNotNull(true))
                    .withoutMember(change.memberOids().getLast());
        }
        context.execution.reportSchemaEvent(new SchemaEvent.OnlineChangeEnd(oid));
        context.editor.put(table);
        removeChange(change);
    }

    /** Cancels the change with {@code oid}, or all expired ones if {@code oid} is 0. */
    void cancel(int oid) {
        if (oid != 0 && !(context.getCatalog().findObject(oid) instanceof SchemaChange)) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "schema change " + oid + " does not exist")
                    .withHint("The view ordo_schema_changes lists the unfinished changes.");
        }
        for (SchemaChange change : context.getCatalog().getObjects(SchemaChange.class)) {
            if (oid == 0 && isExpired(change)) {
                undo(change);
            } else if (oid == change.oid()) {
                undo(getOwnedChange(oid));
            }
        }
    }

    /** Cancels the unfinished change on a table from which something is being dropped. */
    void cancelChangesOn(int tableOid) {
        getChangesOn(tableOid).forEach(this::undo);
    }

    /** Returns the current {@code table} after cancelling a load or an expired change on it, and throws 55006 for a live one. */
    Table requireNoChange(Table table) {
        for (SchemaChange change : getChangesOn(table.oid())) {
            if (!change.isLoad() && !isExpired(change)) {
                throw new SqlException(
                                SqlState.OBJECT_IN_USE,
                                IN_PROGRESS_PREFIX
                                        + "%d is in progress on table \"%s\"".formatted(change.oid(), table.name()))
                        .withHint("Wait for it, or run SCHEMA CHANGE CANCEL " + change.oid() + ".");
            }
            undo(change);
        }
        return context.getTable(table.oid());
    }

    List<SchemaChange> getChangesOn(int tableOid) {
        return context.getCatalog().getSchemaChanges(tableOid);
    }

    private boolean isExpired(SchemaChange change) {
        return SchemaChangeProgress.read(context.transaction, change)
                .isExpired(change, context.execution.getTransactionTimestamp());
    }

    private void undo(SchemaChange change) {
        if (change.addsMembers()) {
            change.memberOids()
                    .forEach(oid ->
                            new DropCommands(context, false).removeMember(context.getTable(change.tableOid()), oid));
        }
        removeChange(change);
    }

    void removeChange(SchemaChange change) {
        if (change.stagedStorageIds() != null) {
            change.stagedStorageIds().stream().distinct().forEach(context.support::deleteStorage);
        }
        context.transaction.delete(CatalogKeys.encodeProgressKey(change.oid()));
        context.editor.remove(change.oid());
    }
}
