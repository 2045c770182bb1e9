package dev.ordo.sql.ast;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that changes the catalog, or a maintenance command. */
public sealed interface DdlStatement extends Statement {
    /** CREATE SCHEMA. */
    record CreateSchema(String name, @Nullable String owner, boolean ifNotExists) implements DdlStatement {}

    /** CREATE TABLE. Key, check and reference constraints written on a column are in {@code constraints}. */
    record CreateTable(
            QualifiedName name,
            boolean ifNotExists,
            List<ColumnDefinition> columns,
            List<TableConstraint> constraints,
            List<LikeClause> likeClauses)
            implements DdlStatement {}

    /** CREATE TABLE AS, or CREATE MATERIALIZED VIEW. */
    record CreateTableAs(
            QualifiedName name,
            boolean ifNotExists,
            List<String> columnNames,
            Query query,
            boolean withData,
            boolean isMaterializedView)
            implements DdlStatement {}

    /** REFRESH MATERIALIZED VIEW. */
    record Refresh(QualifiedName name, boolean isConcurrent, boolean withData) implements DdlStatement {}

    /** A statement on partitions. */
    record ChangePartitions(PartitionCommand command) implements DdlStatement {}

    /** {@code verb POLICY}, where verb is CREATE, ALTER or DROP. */
    record ChangePolicy(String verb, PolicyCommand command) implements DdlStatement {}

    /** CREATE INDEX. */
    record CreateIndex(
            @Nullable String name,
            QualifiedName table,
            boolean isUnique,
            boolean ifNotExists,
            List<IndexElement> elements,
            @Nullable SourceExpression predicate)
            implements DdlStatement {}

    /** One key of an index: a column reference or an expression. */
    record IndexElement(SourceExpression expression, boolean descending, boolean nullsFirst) {}

    /** CREATE VIEW. */
    record CreateView(
            QualifiedName name,
            boolean orReplace,
            List<String> columnNames,
            Map<String, String> options,
            String queryText)
            implements DdlStatement {}

    /** ALTER VIEW ... SET, or RESET of the keys of options. */
    record SetViewOptions(ObjectName view, boolean ifExists, boolean isReset, Map<String, String> options)
            implements DdlStatement {}

    /** CREATE SEQUENCE. */
    record CreateSequence(QualifiedName name, boolean ifNotExists, List<SequenceOption> options)
            implements DdlStatement {}

    /** ALTER SEQUENCE with options. */
    record AlterSequence(QualifiedName name, boolean ifExists, List<SequenceOption> options) implements DdlStatement {}

    /** CREATE TYPE AS ENUM. */
    record CreateEnum(QualifiedName name, List<String> labels) implements DdlStatement {}

    /** {@code ALTER TYPE ADD VALUE label [BEFORE | AFTER neighbor]}. */
    record AddEnumLabel(
            QualifiedName name,
            String label,
            boolean ifNotExists,
            @Nullable String neighbor,
            boolean isBefore) implements DdlStatement {}

    /** ALTER TYPE RENAME VALUE. */
    record RenameEnumLabel(QualifiedName name, String label, String newLabel) implements DdlStatement {}

    /**
     * CREATE FUNCTION or CREATE PROCEDURE. The columns of RETURNS TABLE are parameters.
     *
     * @param returnType null if the output parameters determine it
     * @param volatility {@code immutable}, {@code stable} or {@code volatile}
     * @param searchPath the value of {@code SET search_path}, if the function has one
     */
    record CreateFunction(
            QualifiedName name,
            boolean orReplace,
            boolean isProcedure,
            List<FunctionParameter> parameters,
            @Nullable TypeName returnType,
            boolean returnsSet,
            String language,
            String body,
            boolean hasStandardBody,
            boolean hasReturnBody,
            String volatility,
            boolean isStrict,
            boolean isSecurityDefiner,
            @Nullable List<String> searchPath)
            implements DdlStatement {}

    /**
     * ALTER FUNCTION, PROCEDURE or ROUTINE with options. A null keeps the option's value.
     *
     * @param hasFunctionOption whether an option is one that a procedure cannot have
     * @param changesSearchPath whether searchPath, which is null for RESET, replaces that of the routine
     */
    record AlterRoutine(
            ObjectName object,
            @Nullable String volatility,
            @Nullable Boolean isStrict,
            @Nullable Boolean isSecurityDefiner,
            boolean hasFunctionOption,
            boolean changesSearchPath,
            @Nullable List<String> searchPath)
            implements DdlStatement {}

    /** One parameter of CREATE FUNCTION. */
    record FunctionParameter(
            @Nullable String name,
            ParameterMode mode,
            TypeName type,
            @Nullable SourceExpression defaultValue) {}

    /** The direction of a function parameter. TABLE is a column of RETURNS TABLE. */
    enum ParameterMode {
        IN,
        OUT,
        INOUT,
        TABLE,
        VARIADIC;

        public boolean isInput() {
            return this == IN || this == INOUT || this == VARIADIC;
        }

        public boolean isOutput() {
            return this != IN && this != VARIADIC;
        }
    }

    /** CREATE PUBLICATION. {@code operations} is the value of the parameter {@code publish}, if there is one. */
    record CreatePublication(
            String name,
            boolean hasAllTables,
            List<QualifiedName> tables,
            @Nullable String operations) implements DdlStatement {}

    /** {@code ALTER PUBLICATION name action TABLE tables}; the action is {@code add}, {@code set} or {@code drop}. */
    record AlterPublicationTables(String name, String action, List<QualifiedName> tables) implements DdlStatement {}

    /** ALTER PUBLICATION with parameters; see {@link CreatePublication}. */
    record AlterPublicationParameters(String name, @Nullable String operations) implements DdlStatement {}

    /**
     * CREATE TRIGGER.
     *
     * @param columns those of UPDATE OF
     */
    record CreateTrigger(
            String name,
            boolean orReplace,
            QualifiedName table,
            TriggerTiming timing,
            List<TriggerEvent> events,
            List<String> columns,
            boolean isForEachRow,
            @Nullable SourceExpression condition,
            QualifiedName function,
            List<String> arguments)
            implements DdlStatement {}

    /** When a trigger fires. */
    enum TriggerTiming {
        BEFORE,
        AFTER
    }

    /** What fires a trigger, in the order in which a definition lists it. */
    enum TriggerEvent {
        INSERT,
        DELETE,
        UPDATE,
        TRUNCATE
    }

    /** CREATE EXTENSION. */
    record CreateExtension(String name) implements DdlStatement {}

    /** ALTER TABLE. */
    record AlterTable(QualifiedName name, boolean ifExists, List<AlterTableAction> actions) implements DdlStatement {}

    /** {@code ALTER kind name RENAME TO newName}. */
    record Rename(ObjectName object, boolean ifExists, String newName) implements DdlStatement {}

    /** {@code ALTER kind name OWNER TO owner}. */
    record ChangeOwner(ObjectName object, boolean ifExists, String owner) implements DdlStatement {}

    /** {@code ALTER kind name SET SCHEMA schema}. */
    record ChangeSchema(ObjectName object, boolean ifExists, String schema) implements DdlStatement {}

    /** DROP of objects of one kind. */
    record Drop(List<ObjectName> objects, boolean ifExists, boolean cascade) implements DdlStatement {}

    /** TRUNCATE. */
    record Truncate(List<QualifiedName> tables, boolean restartIdentity, boolean cascade) implements DdlStatement {}

    /** COMMENT ON; a null {@code comment} removes it. */
    record Comment(ObjectName object, @Nullable String comment) implements DdlStatement {}

    /** CREATE ROLE or CREATE USER. */
    record CreateRole(String name, RoleOptions options) implements DdlStatement {}

    /** ALTER ROLE with options. */
    record AlterRole(String name, RoleOptions options) implements DdlStatement {}

    /** ALTER ROLE ... SET or RESET. A null {@code value} resets the setting, and a null {@code settingName} all of them. */
    record SetRoleSetting(
            String roleName,
            @Nullable String settingName,
            @Nullable String value) implements DdlStatement {}

    /**
     * The attributes of a role; null where the statement gives none.
     *
     * @param password plaintext or a SCRAM verifier; empty for PASSWORD NULL
     */
    record RoleOptions(
            @Nullable Boolean isSuperuser,
            @Nullable Boolean canLogin,
            @Nullable Boolean canReplicate,
            @Nullable Boolean bypassesRowSecurity,
            @Nullable String password,
            @Nullable Integer connectionLimit,
            List<String> inRoles) {
        @Override
        public String toString() {
            return "RoleOptions[isSuperuser=%s, canLogin=%s, inRoles=%s]".formatted(isSuperuser, canLogin, inRoles);
        }
    }

    /**
     * GRANT or REVOKE of privileges.
     *
     * @param privileges lower-case names; empty for ALL
     * @param objects schemas, unless {@code scope} is OBJECTS
     * @param grantees role names, or {@code public}
     */
    record ChangePrivileges(
            boolean isGrant,
            List<String> privileges,
            ObjectName.Kind kind,
            PrivilegeScope scope,
            List<ObjectName> objects,
            List<String> grantees)
            implements DdlStatement {}

    /** What the objects of GRANT or REVOKE stand for. */
    enum PrivilegeScope {
        OBJECTS,
        ALL_IN_SCHEMA
    }

    /** GRANT or REVOKE of role membership. */
    record ChangeMembership(boolean isGrant, List<String> roles, List<String> members) implements DdlStatement {}

    /**
     * {@code SCHEMA CHANGE START [ONLINE] statement}: the first transaction of a schema change that
     * may take several. Without {@code isForcedOnline}, a small table is changed at once.
     */
    record StartSchemaChange(DdlStatement statement, boolean isForcedOnline) implements DdlStatement {}

    /** {@code SCHEMA CHANGE STEP oid ROWS rowCount}: processes the next rows of the table. */
    record AdvanceSchemaChange(int oid, int rowCount) implements DdlStatement {}

    /** {@code SCHEMA CHANGE FINISH oid}: publishes the index or constraint after the last step. */
    record FinishSchemaChange(int oid) implements DdlStatement {}

    /** {@code SCHEMA CHANGE CANCEL oid}, or {@code CANCEL EXPIRED} if {@code oid} is 0. */
    record CancelSchemaChange(int oid) implements DdlStatement {}

    /**
     * {@code SCHEMA CHANGE REBUILD indexOid [AUTOMATIC]} starts the change that completes an outdated index. An automatic one lacks
     * the application's settings, so it fails if the keys depend on them.
     */
    record RebuildIndex(int indexOid, boolean isAutomatic) implements DdlStatement {}

    /**
     * VACUUM, ANALYZE or LOCK TABLE, which check the tables.
     *
     * @param privileges upper-case names, of which the role needs one on each table; empty if it needs none
     * @param isExclusive whether it has one of the four lock modes that conflict with themselves, and with each other
     * @param rowStrength null unless its lock mode excludes writes. It then locks all rows with this strength
     * @param waits false for NOWAIT
     */
    record Maintenance(
            String commandTag,
            List<QualifiedName> tables,
            List<String> privileges,
            boolean isExclusive,
            Query.@Nullable LockStrength rowStrength,
            boolean waits)
            implements DdlStatement {
        public Maintenance(String commandTag, List<QualifiedName> tables, List<String> privileges) {
            this(commandTag, tables, privileges, false, null, true);
        }
    }
}
