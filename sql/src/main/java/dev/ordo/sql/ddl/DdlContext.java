package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.DdlSupport.ExpressionKind;
import dev.ordo.sql.DdlSupport.RowExpression;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.TableBuilds;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogEditor;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.ObjectHeader;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.SearchPathGuard;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableBuild;
import dev.ordo.sql.error.ReplayDeniedException;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The state of one DDL statement, and the lookups and checks that its commands share. */
final class DdlContext {
    final KeyValueTransaction transaction;
    final ExecutionContext execution;
    final DdlSupport support;
    final CatalogEditor editor;
    final AccessControl access;
    final List<String> searchPath;

    /** The transaction itself indexes or checks a table of up to this many rows, which saves two commit latencies. */
    static final int MAX_TRANSACTIONAL_ROW_COUNT = 1000;

    /** Whether a build that the sites cannot compute throws {@link ReplayDeniedException}. */
    boolean requiresBuilds;

    DdlContext(Catalog current, KeyValueTransaction transaction, ExecutionContext execution, DdlSupport support) {
        Catalog catalog = execution.trackLookups(current);
        this.transaction = transaction;
        this.execution = execution;
        this.support = support;
        this.editor =
                new CatalogEditor(transaction, catalog, execution.getIdAllocator(), support::listNestedCatalogChanges);
        this.access = new AccessControl(catalog, catalog.getRole(execution.getRoleName()));
        this.searchPath = SearchPathGuard.addGuard(
                Catalog.expandSearchPath(execution.getSearchPath(), execution.getRoleName()).stream()
                        .filter(access::maySearchSchema)
                        .toList(),
                execution.findSearchPathGuard());
    }

    /** Returns the catalog with the statement's changes so far. */
    Catalog getCatalog() {
        return editor.getCatalog();
    }

    Table getTable(int oid) {
        return getCatalog().getTable(oid);
    }

    Relation getRelation(QualifiedName name) {
        if (name.schema() != null) {
            getCatalog().getSchema(name.schema()); // DDL reports a missing schema as such.
        }
        return getCatalog().getRelation(name, searchPath);
    }

    Table getTable(QualifiedName name) {
        Relation relation = getRelation(name);
        if (relation instanceof Table table && table.materialization() == null) {
            return table;
        }
        throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + relation.name() + "\" is not a table");
    }

    /** Returns a table that the role owns and that no unfinished schema change is using. */
    Table getTableForChange(QualifiedName name) {
        access.checkOwner(getRelation(name));
        return new SchemaChangeCommands(this).requireNoChange(getTable(name));
    }

    /** As {@link #getTableForChange}, for a statement that also takes a materialized view. */
    Table getStoredRelationForChange(QualifiedName name) {
        if (getRelation(name) instanceof Table table && table.materialization() != null) {
            access.checkOwner(table);
            return new SchemaChangeCommands(this).requireNoChange(table);
        }
        return getTableForChange(name);
    }

    SqlType getType(TypeName name) {
        SqlType type = getCatalog().getType(name, searchPath);
        if (getCatalog().findObject(type.scalarType().oid()) instanceof SchemaObject definition) {
            access.checkSchemaUsage(definition);
        }

        return type;
    }

    Role getRole(String name) {
        return getCatalog().getRole(name.equals(ObjectName.CURRENT_ROLE) ? execution.getRoleName() : name);
    }

    boolean isEmpty(Table table) {
        return !support.hasMoreRowsThan(table, 0);
    }

    /** Returns whether the sites can compute a pass over table, because it stems from more than rowCount committed rows. */
    boolean canBuildFrom(Table table, int rowCount) {
        TableBuilds builds = execution.findTableBuilds();
        return builds != null && builds.hasMoreCommittedRowsThan(table, rowCount);
    }

    /** Has each site compute build. Returns false if the transaction must do the work instead. */
    boolean tryRunBuild(TableBuild build) {
        return tryRunBuild(build, build.copiesRows() ? 0 : MAX_TRANSACTIONAL_ROW_COUNT);
    }

    /** The same, unless its source stems from at most maxTransactionalRowCount committed rows. */
    boolean tryRunBuild(TableBuild build, int maxTransactionalRowCount) {
        if (!canBuildFrom(build.source(), maxTransactionalRowCount)) {
            return false;
        }
        BuildDependencies.recordLookups(this, build);
        boolean isBuilt = build.target().indexes().stream().allMatch(index -> index.exclusion() == null)
                && Objects.requireNonNull(execution.findTableBuilds()).tryRunBuild(build, getCatalog(), execution);
        if (!isBuilt && requiresBuilds) {
            throw ReplayDeniedException.forConstruct("this build");
        }
        return isBuilt;
    }

    /** Writes the entries of index, which is one of table, for all rows. */
    void fillIndex(Table table, Index index) {
        if (!tryRunBuild(TableBuild.ofMembers(table, List.of(index), List.of()))) {
            support.backfillIndex(support.loadCatalog(), table, index, null, Integer.MAX_VALUE);
        }
    }

    /** Checks key on all rows of table. */
    void validateForeignKey(Table table, ForeignKey key) {
        if (!tryRunBuild(TableBuild.ofMembers(table, List.of(key), List.of()))) {
            support.validateForeignKey(getCatalog(), table, key);
        }
    }

    /** Returns the schema in which the role creates an object called {@code name}. */
    Schema getCreationSchema(QualifiedName name) {
        if ("pg_temp".equals(name.schema())) {
            throw SqlException.unsupported("a temporary object");
        }
        Catalog catalog = getCatalog();
        Schema schema = name.schema() != null
                ? catalog.getSchema(name.schema())
                : searchPath.stream()
                        .map(catalog::findSchema)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElseThrow(() -> new SqlException(
                                SqlState.INVALID_SCHEMA_NAME, "no schema has been selected to create in"));
        if (schema.isSystem()) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied to create \"" + schema.name() + "." + name.name() + "\"");
        }
        access.checkPrivilege(schema, Privilege.CREATE);
        return schema;
    }

    /** Creates the header of a new object that the role owns. */
    ObjectHeader createHeader(Schema schema, String name) {
        return new ObjectHeader(
                editor.allocateOid(), schema.oid(), name, access.getRole().oid(), List.of());
    }

    /** Returns whether a relation can be called {@code name}; see {@link #skipOrThrow} for one that cannot. */
    boolean checkRelationName(int schemaOid, String name, boolean ifNotExists) {
        boolean isInUse = getCatalog().hasRelationName(schemaOid, name);
        if (isInUse) {
            skipOrThrow(ifNotExists, SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
        }
        return !isInUse;
    }

    /** Sends a notice if the statement has IF [NOT] EXISTS, as {@code isConditional} tells, and throws otherwise. */
    void skipOrThrow(boolean isConditional, SqlState state, String message) {
        if (!isConditional) {
            throw new SqlException(state, message);
        }
        sendNotice(message + ", skipping");
    }

    void sendNotice(String message) {
        execution.sendNotice("NOTICE", new SqlException(SqlState.SUCCESSFUL_COMPLETION, message));
    }

    RowExpression compile(Table table, StoredTree expression) {
        return support.compileExpression(getCatalog(), table, expression.decodeExpression(getCatalog(), table));
    }

    /** Binds an expression of the statement, with an assignment cast to targetType unless that is null. */
    BoundExpression analyze(
            @Nullable Table table, Expression expression, ExpressionKind kind, @Nullable SqlType targetType) {
        return support.analyzeExpression(getCatalog(), table, expression, kind, targetType);
    }

    /** Returns whether the search path is empty, as it is while a dump is restored. */
    boolean isRestore() {
        return searchPath.stream().allMatch(String::isEmpty);
    }

    /** Binds and checks an expression for the definition of table. */
    StoredTree prepareForStorage(
            Table table, SourceExpression source, ExpressionKind kind, @Nullable SqlType targetType) {
        BoundExpression expression = analyze(table, source.expression(), kind, targetType);
        // Earlier releases accepted that cast, so a dump can have it.
        if (kind == ExpressionKind.IMMUTABLE
                && support.compileExpression(getCatalog(), table, expression).parsesInterval()
                && !isRestore()) {
            throw new SqlException(
                            SqlState.INVALID_OBJECT_DEFINITION,
                            "a cast from text to interval in an index or generation expression is not IMMUTABLE")
                    .withHint("It depends on IntervalStyle. Use make_interval, or multiply an interval constant.");
        }
        return StoredTree.of(expression);
    }

    /** Returns the names of the columns in {@code expression}, without duplicates. */
    static List<String> getColumnNames(SourceExpression expression) {
        return SyntaxTrees.findAll(expression, Expression.ColumnReference.class).stream()
                .map(Expression.ColumnReference::name)
                .distinct()
                .toList();
    }
}
