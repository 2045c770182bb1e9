package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.DdlSupport.ExpressionKind;
import dev.ordo.sql.DdlSupport.RowExpression;
import dev.ordo.sql.ExecutionContext;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogEditor;
import dev.ordo.sql.catalog.NameRewriter;
import dev.ordo.sql.catalog.ObjectHeader;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.ConstantContext;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.TextEditor;
import dev.ordo.sql.parser.Token;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.Map;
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

    DdlContext(Catalog catalog, KeyValueTransaction transaction, ExecutionContext execution, DdlSupport support) {
        this.transaction = transaction;
        this.execution = execution;
        this.support = support;
        this.editor = new CatalogEditor(transaction, catalog);
        this.access = new AccessControl(catalog, catalog.getRole(execution.getRoleName()));
        this.searchPath = Catalog.expandSearchPath(execution.getSearchPath(), execution.getRoleName()).stream()
                .filter(access::maySearchSchema)
                .toList();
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
        if (relation instanceof Table table) {
            return table;
        }
        throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + relation.name() + "\" is not a table");
    }

    /** Returns a table that the role owns and that no unfinished schema change is using. */
    Table getTableForChange(QualifiedName name) {
        access.checkOwner(getRelation(name));
        return new SchemaChangeCommands(this).requireNoChange(getTable(name));
    }

    SqlType getType(TypeName name) {
        SqlType type = getCatalog().getType(name, searchPath);
        if (getCatalog().findObject(type.scalarType().oid()) instanceof SchemaObject definition) {
            access.checkSchemaUsage(definition);
        }
        checkTypeVersion(type);
        return type;
    }

    /** Throws if a site may be unable to decode a catalog that has type. */
    void checkTypeVersion(SqlType type) {
        if (Types.getMinClusterVersion(type) > execution.getClusterVersion()) {
            throw SqlException.unsupported(
                    "the type %s below cluster version %d".formatted(type, Types.getMinClusterVersion(type)));
        }
    }

    Role getRole(String name) {
        return getCatalog().getRole(name.equals(ObjectName.CURRENT_ROLE) ? execution.getRoleName() : name);
    }

    boolean isEmpty(Table table) {
        return !support.hasMoreRowsThan(table, 0);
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

    /** Throws 55000 unless all sites can store {@code features}, a noun in the plural. */
    void requireClusterVersion(int minVersion, String features) {
        if (execution.getClusterVersion() < minVersion) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "%s need clusterVersion=%d; upgrade all sites".formatted(features, minVersion));
        }
    }

    /** Throws 0A000 while the cluster version is below minVersion. */
    void checkFeatureSupported(int minVersion, String feature) {
        if (execution.getClusterVersion() < minVersion) {
            throw SqlException.unsupported(feature + " below cluster version " + minVersion);
        }
    }

    void sendNotice(String message) {
        execution.sendNotice("NOTICE", new SqlException(SqlState.SUCCESSFUL_COMPLETION, message));
    }

    RowExpression bind(
            @Nullable Table table, SourceExpression expression, ExpressionKind kind, @Nullable SqlType targetType) {
        return support.bindExpression(getCatalog(), table, expression.expression(), kind, targetType);
    }

    /** Returns whether the search path is empty, as it is while a dump is restored. */
    boolean isRestore() {
        return searchPath.stream().allMatch(String::isEmpty);
    }

    /** Checks {@code expression}, and returns it as stored: objects with their schema, columns without their table. */
    SourceExpression prepareForStorage(
            Table table, SourceExpression source, ExpressionKind kind, @Nullable SqlType targetType) {
        return prepareForStorage(table.schemaOid(), table, source, kind, targetType);
    }

    /** As the other overload, for an expression of any object in the schema {@code schemaOid}. */
    SourceExpression prepareForStorage(
            int schemaOid,
            @Nullable Table table,
            SourceExpression source,
            ExpressionKind kind,
            @Nullable SqlType targetType) {
        ExpressionKind lenientKind = kind == ExpressionKind.IMMUTABLE ? ExpressionKind.CHECK : kind;
        SourceExpression expression =
                new ExpressionQualifier(this, schemaOid, table, lenientKind, targetType).qualifyNames(source);
        String text = expression.expression() instanceof Expression.Row
                ? expression.text()
                : TextEditor.removeOuterParentheses(expression.text());
        TextEditor literalEditor = new TextEditor(text);
        normalizeLiterals(
                literalEditor,
                bind(table, Parser.parseExpression(text), lenientKind, targetType)
                        .getDateTimeLiterals());
        SourceExpression bare = Parser.parseExpression(literalEditor.getText());
        // Earlier releases accepted that cast, so a dump can have it.
        if (bind(table, bare, kind, targetType).parsesInterval() && kind == ExpressionKind.IMMUTABLE && !isRestore()) {
            throw new SqlException(
                            SqlState.INVALID_OBJECT_DEFINITION,
                            "a cast from text to interval in an index or generation expression is not IMMUTABLE")
                    .withHint("It depends on IntervalStyle. Use make_interval, or multiply an interval constant.");
        }
        ExpressionVersions.checkSupported(bare, this);

        return kind == ExpressionKind.TRIGGER_CONDITION
                ? TriggerCommands.renameColumn(bare, "", "")
                : renameColumn(bare, "", "");
    }

    /** Replaces each of dateTimeLiterals by its value in this session, in a form that every session reads alike. */
    void normalizeLiterals(TextEditor textEditor, Map<Integer, List<SqlType>> dateTimeLiterals) {
        for (Token token : textEditor.getTokens()) {
            List<SqlType> types = dateTimeLiterals.getOrDefault(token.start(), List.of());
            // A literal before BETWEEN or IN can have several types, and needs a form that keeps its value in each.
            for (SqlType type : types) {
                boolean isInterval = type.scalarType().kind() == TypeKind.INTERVAL;
                String text = TextFormat.format(
                        type,
                        TextFormat.parse(type, token.text(), execution),
                        isInterval ? ConstantContext.INSTANCE : execution);
                if (types.stream()
                        .allMatch(other -> other.equals(type) || haveEqualValues(other, text, token.text()))) {
                    textEditor.replaceToken(token, Identifiers.quoteLiteral(text));
                    if (type.kind() == TypeKind.TIMESTAMPTZ) {
                        break;
                    }
                }
            }
        }
    }

    private boolean haveEqualValues(SqlType type, String text, String otherText) {
        try {
            return TextFormat.parse(type, text, execution).equals(TextFormat.parse(type, otherText, execution));
        } catch (SqlException _) {
            return false;
        }
    }

    /** Creates a rewriter that adds the schema to each name that the session's search path resolves. */
    NameRewriter createQualifier() {
        return new NameRewriter(getCatalog(), searchPath, getCatalog()::getQualifiedName);
    }

    /** Renames a column in a stored expression, and removes the table from all column references. */
    static SourceExpression renameColumn(SourceExpression expression, String name, String newName) {
        TextEditor editor = new TextEditor(expression.text());
        for (Expression.ColumnReference column : SyntaxTrees.findAll(expression, Expression.ColumnReference.class)) {
            editor.replaceName(
                    column.position(), Identifiers.quote(column.name().equals(name) ? newName : column.name()));
        }
        return Parser.parseExpression(editor.getText());
    }

    /** Returns the names of the columns in {@code expression}, without duplicates. */
    static List<String> getColumnNames(SourceExpression expression) {
        return SyntaxTrees.findAll(expression, Expression.ColumnReference.class).stream()
                .map(Expression.ColumnReference::name)
                .distinct()
                .toList();
    }
}
