package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaEvent;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.parser.Parser;
import java.util.List;

/** The entry point of DDL. */
public final class DdlExecutor {
    private static final String SCHEMA_CHANGE_TAG = "SCHEMA CHANGE";

    private DdlExecutor() {}

    /**
     * Executes {@code statement} and returns its command tag.
     *
     * @param catalog the current catalog of {@code transaction}
     */
    public static String execute(
            DdlStatement statement,
            String text,
            Catalog catalog,
            KeyValueTransaction transaction,
            ExecutionContext context,
            DdlSupport support) {
        DdlContext ddlContext = new DdlContext(catalog, transaction, context, support);
        if (statement instanceof DdlStatement.CreateFunction create) {
            String storedText = RoutinePasswords.replacePasswords(create, text, ddlContext);
            if (!storedText.equals(text)) {
                DdlStatement stored =
                        (DdlStatement) Parser.parseStatement(storedText).statement();
                return execute(stored, storedText, catalog, transaction, context, support);
            }
        }
        if (statement instanceof DdlStatement.StartSchemaChange start) {
            reportStart(statement, text, ddlContext);
            String tag = new SchemaChangeCommands(new DdlContext(catalog, transaction, context, support))
                    .tryRunWithBuilds(start);
            if (tag != null) {
                return tag;
            }
        }
        reportStart(statement, text, ddlContext);
        return execute(statement, ddlContext);
    }

    /** Reports statement to the change stream, unless it changes no definition, or concerns a role and so may hold a password. */
    private static void reportStart(DdlStatement statement, String text, DdlContext context) {
        String tag = getCommandTag(statement);
        if (statement instanceof DdlStatement.StartSchemaChange start) {
            reportStart(start.statement(), SchemaChangeDriver.removeStartPrefix(text), context);
        } else if (!(statement instanceof DdlStatement.Truncate
                || statement instanceof DdlStatement.Maintenance
                || tag.equals(SCHEMA_CHANGE_TAG)
                || tag.endsWith(" ROLE"))) {
            List<String> schemaNames = context.searchPath.stream()
                    .filter(name -> context.getCatalog().findSchema(name) != null)
                    .toList();
            context.execution.reportSchemaEvent(
                    new SchemaEvent.StatementStart(tag, text, context.execution.getRoleName(), schemaNames));
        }
    }

    static String execute(DdlStatement statement, DdlContext context) {
        String commandTag = getCommandTag(statement);
        Catalog oldCatalog = context.getCatalog();
        switch (statement) {
            case DdlStatement.CreateSchema create -> new SchemaCommands(context).createSchema(create);
            case DdlStatement.CreateExtension create -> new SchemaCommands(context).createExtension(create.name());
            case DdlStatement.CreateTable create -> new TableCommands(context).createTable(create);
            case DdlStatement.CreateTableAs create -> commandTag = new TableCommands(context).createTableAs(create);
            case DdlStatement.ChangePartitions change -> new PartitionCommands(context).execute(change.command());
            case DdlStatement.AlterTable alter -> new TableCommands(context).alterTable(alter);
            case DdlStatement.Truncate truncate -> new TableCommands(context).truncate(truncate);
            case DdlStatement.Maintenance maintenance -> new TableCommands(context).checkTables(maintenance);
            case DdlStatement.CreateIndex create -> new IndexCommands(context).createIndex(create);
            case DdlStatement.CreateView create -> new ViewCommands(context).createView(create);
            case DdlStatement.CreateSequence create -> new SequenceCommands(context).createSequence(create);
            case DdlStatement.AlterSequence alter -> new SequenceCommands(context).alterSequence(alter);
            case DdlStatement.CreateEnum create -> new EnumCommands(context).createEnum(create);
            case DdlStatement.AddEnumLabel add -> new EnumCommands(context).addLabel(add);
            case DdlStatement.RenameEnumLabel rename -> new EnumCommands(context).renameLabel(rename);
            case DdlStatement.CreateFunction create -> new RoutineCommands(context).createRoutine(create);
            case DdlStatement.AlterRoutine alter -> new RoutineCommands(context).alterRoutine(alter);
            case DdlStatement.ChangePolicy change -> new PolicyCommands(context).execute(change.command());
            case DdlStatement.SetViewOptions set -> new ViewCommands(context).setOptions(set);
            case DdlStatement.Refresh refresh -> new ViewCommands(context).refreshView(refresh);
            case DdlStatement.CreateTrigger create -> new TriggerCommands(context).createTrigger(create);
            case DdlStatement.Rename rename -> new ObjectCommands(context).rename(rename);
            case DdlStatement.ChangeOwner change -> new ObjectCommands(context).changeOwner(change);
            case DdlStatement.ChangeSchema change -> new ObjectCommands(context).changeSchema(change);
            case DdlStatement.Comment comment -> new ObjectCommands(context).setComment(comment);
            case DdlStatement.Drop drop -> new DropCommands(context, drop.cascade()).drop(drop);
            case DdlStatement.CreatePublication create -> new PublicationCommands(context).createPublication(create);
            case DdlStatement.AlterPublicationTables alter -> new PublicationCommands(context).alterTables(alter);
            case DdlStatement.AlterPublicationParameters alter ->
                new PublicationCommands(context).alterParameters(alter);
            case DdlStatement.CreateRole create -> new RoleCommands(context).createRole(create);
            case DdlStatement.AlterRole alter -> new RoleCommands(context).alterRole(alter);
            case DdlStatement.SetRoleSetting set -> new RoleCommands(context).setSetting(set);
            case DdlStatement.ChangeMembership change -> new RoleCommands(context).changeMembership(change);
            case DdlStatement.ChangePrivileges change -> new PrivilegeCommands(context, change).changePrivileges();
            case DdlStatement.StartSchemaChange start -> commandTag = new SchemaChangeCommands(context).start(start);
            case DdlStatement.AdvanceSchemaChange step -> commandTag = new SchemaChangeCommands(context).advance(step);
            case DdlStatement.FinishSchemaChange finish -> new SchemaChangeCommands(context).finish(finish.oid());
            case DdlStatement.RebuildIndex rebuild ->
                commandTag = new SchemaChangeCommands(context).startRebuild(rebuild.indexOid(), rebuild.isAutomatic());
            case DdlStatement.CancelSchemaChange cancel -> new SchemaChangeCommands(context).cancel(cancel.oid());
        }
        new InheritedMembers(context)
                .propagateChanges(
                        oldCatalog,
                        (statement instanceof DdlStatement.AlterTable alter
                                        && alter.name().isOnly())
                                || (statement instanceof DdlStatement.CreateIndex create
                                        && create.table().isOnly()));
        if (context.editor.getChangedOids().stream()
                .anyMatch(oid -> context.getCatalog().findObject(oid) instanceof Routine)) {
            context.support.checkAmbiguousBodies(oldCatalog, context.getCatalog());
        }
        if (statement instanceof DdlStatement.RenameEnumLabel rename) {
            new EnumCommands(context).rebuildLabelIndexes(rename);
        }
        if (statement instanceof DdlStatement.Drop drop && drop.cascade()) {
            context.getCatalog().getPossibleUsers(Table.class).forEach(EscrowCommands::checkColumns);
        }
        if (!(statement instanceof DdlStatement.Truncate)) { // Its AFTER triggers run when it is complete.
            context.editor.checkTablesUnchanged();
        }
        return commandTag;
    }

    static String getCommandTag(DdlStatement statement) {
        return switch (statement) {
            case DdlStatement.CreateSchema _ -> "CREATE SCHEMA";
            case DdlStatement.CreateExtension _ -> "CREATE EXTENSION";
            case DdlStatement.CreateTable _ -> "CREATE TABLE";
            case DdlStatement.CreateTableAs create ->
                create.isMaterializedView() ? "CREATE MATERIALIZED VIEW" : "CREATE TABLE AS";
            case DdlStatement.Refresh _ -> "REFRESH MATERIALIZED VIEW";
            case DdlStatement.ChangePartitions change -> change.command().getCommandTag();
            case DdlStatement.AlterTable _ -> "ALTER TABLE";
            case DdlStatement.Truncate _ -> "TRUNCATE TABLE";
            case DdlStatement.Maintenance maintenance -> maintenance.commandTag();
            case DdlStatement.CreateIndex _ -> "CREATE INDEX";
            case DdlStatement.CreateView _ -> "CREATE VIEW";
            case DdlStatement.CreateSequence _ -> "CREATE SEQUENCE";
            case DdlStatement.AlterSequence _ -> "ALTER SEQUENCE";
            case DdlStatement.CreateEnum _ -> "CREATE TYPE";
            case DdlStatement.AddEnumLabel _, DdlStatement.RenameEnumLabel _ -> "ALTER TYPE";
            case DdlStatement.CreateFunction create -> create.isProcedure() ? "CREATE PROCEDURE" : "CREATE FUNCTION";
            case DdlStatement.AlterRoutine alter -> "ALTER " + alter.object().kind();
            case DdlStatement.ChangePolicy change -> change.verb() + " POLICY";
            case DdlStatement.SetViewOptions _ -> "ALTER VIEW";
            case DdlStatement.CreateTrigger _ -> "CREATE TRIGGER";
            case DdlStatement.Rename rename -> "ALTER " + rename.object().kind();
            case DdlStatement.ChangeOwner change -> "ALTER " + change.object().kind();
            case DdlStatement.ChangeSchema change -> "ALTER " + change.object().kind();
            case DdlStatement.Comment _ -> "COMMENT";
            case DdlStatement.Drop drop -> "DROP " + drop.objects().getFirst().kind();
            case DdlStatement.CreatePublication _ -> "CREATE PUBLICATION";
            case DdlStatement.AlterPublicationTables _, DdlStatement.AlterPublicationParameters _ ->
                "ALTER PUBLICATION";
            case DdlStatement.CreateRole _ -> "CREATE ROLE";
            case DdlStatement.AlterRole _, DdlStatement.SetRoleSetting _ -> "ALTER ROLE";
            case DdlStatement.ChangeMembership change -> change.isGrant() ? "GRANT ROLE" : "REVOKE ROLE";
            case DdlStatement.ChangePrivileges change -> change.isGrant() ? "GRANT" : "REVOKE";
            case DdlStatement.StartSchemaChange _,
                    DdlStatement.AdvanceSchemaChange _,
                    DdlStatement.FinishSchemaChange _,
                    DdlStatement.RebuildIndex _,
                    DdlStatement.CancelSchemaChange _ -> SCHEMA_CHANGE_TAG;
        };
    }
}
