package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport.ExpressionKind;
import dev.ordo.sql.DdlSupport.RowExpression;
import dev.ordo.sql.ast.AlterTableAction;
import dev.ordo.sql.ast.ColumnDefinition;
import dev.ordo.sql.ast.SequenceOption;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.TableConstraint;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Column.Identity;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.SchemaEvent;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.ConstantContext;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Defines, adds and alters columns. */
final class ColumnCommands {
    private static final int MAX_COLUMN_COUNT = 1600;
    private static final Map<String, SqlType> SERIAL_TYPES = Map.of(
            "smallserial",
            Types.INT2,
            "serial2",
            Types.INT2,
            "serial",
            Types.INT4,
            "serial4",
            Types.INT4,
            "bigserial",
            Types.INT8,
            "serial8",
            Types.INT8);

    private final DdlContext context;

    ColumnCommands(DdlContext context) {
        this.context = context;
    }

    /** Checks the number, names and types of the columns of a table or view. */
    static void checkColumns(List<Column> columns) {
        if (columns.size() > MAX_COLUMN_COUNT
                || (!columns.isEmpty() && columns.getLast().id() > Short.MAX_VALUE)) {
            throw new SqlException(
                    SqlState.TOO_MANY_COLUMNS, "tables can have at most " + MAX_COLUMN_COUNT + " columns");
        }
        Set<String> names = new HashSet<>();
        for (Column column : columns) {
            if (!names.add(column.name())) {
                throw new SqlException(
                        SqlState.DUPLICATE_COLUMN, "column \"" + column.name() + "\" specified more than once");
            }
            SqlType type = column.type().scalarType();
            if (type.kind() == TypeKind.PSEUDO || type.kind() == TypeKind.RECORD || type.isUnknown()) {
                throw new SqlException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "column \"" + column.name() + "\" has pseudo-type " + column.type());
            }
        }
    }

    /** Checks the name of a new column of a table. */
    static void checkColumnName(String name) {
        if (Column.SYSTEM_NAMES.contains(name)) {
            throw new SqlException(
                    SqlState.DUPLICATE_COLUMN, "column name \"" + name + "\" conflicts with a system column name");
        }
    }

    /** Checks that no generated column refers to a generated column. */
    static void checkGenerations(Catalog catalog, Table table) {
        for (Column column : table.columns()) {
            if (column.generation() != null
                    && !BoundTrees.findAll(column.generation().decode(catalog), BoundExpression.WholeRow.class)
                            .isEmpty()) {
                throw new SqlException(
                        SqlState.INVALID_OBJECT_DEFINITION,
                        "cannot use whole-row variable in column generation expression");
            }
            for (Column input : column.generation() == null
                    ? List.<Column>of()
                    : column.generation().listColumns(table)) {
                if (input.generation() != null) {
                    throw new SqlException(
                            SqlState.INVALID_OBJECT_DEFINITION,
                            "cannot use generated column \"" + input.name() + "\" in column generation expression");
                }
            }
        }
    }

    private static @Nullable SqlType findSerialType(TypeName type) {
        return type.name().schema() == null && !type.isArray()
                ? SERIAL_TYPES.get(type.name().name())
                : null;
    }

    /** Creates the column without its default, identity or generation, which {@link #defineValueSource} adds. */
    Column createPlainColumn(int columnId, ColumnDefinition definition) {
        SqlType serialType = findSerialType(definition.type());
        return Column.of(
                        columnId,
                        definition.name(),
                        serialType != null ? serialType : context.getType(definition.type()))
                .withNotNull(definition.notNull() || serialType != null || definition.identity() != null);
    }

    /** Gives a stored plain column the default, identity or generation of {@code definition}. */
    void defineValueSource(int tableOid, ColumnDefinition definition) {
        Table table = context.getTable(tableOid);
        Column column = table.getColumn(definition.name());
        if (findSerialType(definition.type()) != null) {
            if (definition.defaultValue() != null || definition.identity() != null || definition.generation() != null) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR, "multiple default values specified for " + describe(table, column));
            }
            attachSequence(table, column, Identity.NONE, List.of());
        } else if (definition.identity() != null) {
            attachSequence(
                    table,
                    column,
                    toIdentity(definition.identity().isAlways()),
                    definition.identity().options());
        } else if (definition.defaultValue() != null) {
            putDefault(table, column, definition.defaultValue());
        } else if (definition.generation() != null) {
            context.editor.put(table.withColumn(column.withGeneration(context.prepareForStorage(
                    table, definition.generation(), ExpressionKind.IMMUTABLE, column.type()))));
        }
    }

    private static Identity toIdentity(boolean isAlways) {
        return isAlways ? Identity.ALWAYS : Identity.BY_DEFAULT;
    }

    void attachSequence(Table table, Column column, Identity identity, List<SequenceOption> options) {
        if (column.type().kind() != TypeKind.INTEGER) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "identity column type must be smallint, integer, or bigint");
        }
        Sequence sequence = new SequenceCommands(context).createOwnedSequence(table, column, options);
        String name =
                Identifiers.quoteLiteral(Identifiers.quote(context.getCatalog().getQualifiedName(sequence)));
        context.editor.put(table.withColumn(column.withDefault(
                context.prepareForStorage(
                        table,
                        Parser.parseExpression("pg_catalog.nextval(" + name + "::regclass)"),
                        ExpressionKind.DEFAULT,
                        column.type()),
                identity)));
    }

    private void putDefault(Table table, Column column, @Nullable SourceExpression value) {
        StoredTree stored =
                value == null ? null : context.prepareForStorage(table, value, ExpressionKind.DEFAULT, column.type());
        context.editor.put(table.withColumn(column.withDefault(stored, Identity.NONE)));
    }

    void addColumn(Table table, AlterTableAction.AddColumn action) {
        String name = action.column().name();
        if (table.findColumn(name) != null) {
            context.skipOrThrow(action.ifNotExists(), SqlState.DUPLICATE_COLUMN, describeDuplicate(table, name));
            return;
        }
        checkColumnName(name);
        Table plainTable = table.withColumn(createPlainColumn(table.lastColumnId() + 1, action.column()));
        checkColumns(plainTable.columns());
        reportSessionDependentSource(plainTable, action.column());
        context.editor.put(plainTable);
        defineValueSource(table.oid(), action.column());
        checkGenerations(context.getCatalog(), context.getTable(table.oid()));
        boolean isUniform = fillNewColumn(table, context.getTable(table.oid()));
        for (TableConstraint constraint : action.constraints()) {
            new ConstraintCommands(context)
                    .addColumnConstraint(context.getTable(table.oid()), constraint, isUniform ? name : null);
        }
    }

    /** A literal such as {@code 'today'} is stored as its value, so the catalog does not show that a subscriber gets another. */
    private void reportSessionDependentSource(Table table, ColumnDefinition definition) {
        boolean isGenerated = definition.defaultValue() == null;
        SourceExpression source = isGenerated ? definition.generation() : definition.defaultValue();
        if (source == null) {
            return;
        }
        Catalog catalog = context.getCatalog();
        ExpressionKind kind = isGenerated ? ExpressionKind.IMMUTABLE : ExpressionKind.DEFAULT;
        SqlType type = table.getColumn(definition.name()).type();
        if (context.support.hasSessionDependentLiteral(catalog, table, source.expression(), kind, type)
                || SubscriberSettings.mayChangeValue(
                        context.support.analyzeExpression(catalog, table, source.expression(), kind, type),
                        source.text(),
                        catalog)) {
            context.execution.reportSchemaEvent(new SchemaEvent.SessionDependentSource(definition.name()));
        }
    }

    /** Gives the existing rows a value in the last column of {@code newTable}. Returns whether all got the same one. */
    boolean fillNewColumn(Table table, Table newTable) {
        Column column = newTable.columns().getLast();
        StoredTree source = column.generation() != null ? column.generation() : column.defaultValue();
        RowExpression expression = source == null ? null : context.compile(newTable, source);
        if (expression != null && !expression.isImmutable()) {
            context.execution.reportSchemaEvent(new SchemaEvent.IrreproducibleValues(table.oid(), column.name()));
        }
        int columnCount = newTable.columns().size();
        // A missing value is stored as text, and that of an object identifier is a name that only a session resolves.
        boolean isObjectId = column.type().scalarType().kind() == TypeKind.OBJECT_ID;
        if (expression != null && (expression.isVolatile() || column.generation() != null || isObjectId)) {
            new TableStorage(context)
                    .rewrite(newTable, newTable, Map.of(columnCount - 1, Objects.requireNonNull(source)), null);
            return false;
        }
        Object value = expression == null ? null : expression.evaluate(new Object[columnCount]);
        if (value != null) {
            context.editor.put(newTable.withColumn(
                    column.withMissingValue(TextFormat.format(column.type(), value, ConstantContext.INSTANCE))));
        } else if (column.notNull() && !context.isEmpty(table)) {
            throw RowValidator.createNullError(table, column);
        }
        return true;
    }

    void renameColumn(Table table, AlterTableAction.RenameColumn action) {
        Column column = table.getColumn(action.column());
        checkColumnName(action.newName());
        if (table.findColumn(action.newName()) != null) {
            throw new SqlException(SqlState.DUPLICATE_COLUMN, describeDuplicate(table, action.newName()));
        }
        context.editor.put(table.withColumn(column.withName(action.newName())));
    }

    void setDefault(Table table, AlterTableAction.SetDefault action) {
        Column column = table.getColumn(action.column());
        if (column.identity() != Identity.NONE || column.generation() != null) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    describe(table, column) + " is " + (column.generation() != null ? "a generated" : "an identity")
                            + " column");
        }
        context.execution.reportSchemaEvent(new SchemaEvent.ChangedValueSource(column.name()));
        putDefault(table, column, action.value());
    }

    /** Starts or ends the generation of a column by every later write. Stored values stay as they are. */
    void setExpression(Table table, AlterTableAction.SetExpression action) {
        Column column = table.getColumn(action.column());
        context.execution.reportSchemaEvent(new SchemaEvent.ChangedValueSource(column.name()));
        if (action.value() == null) {
            if (column.generation() == null) {
                context.skipOrThrow(
                        action.ifExists(),
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        describe(table, column) + " is not a stored generated column");
            }
            context.editor.put(table.withColumn(column.withGeneration(null)));
            return;
        }
        if (column.defaultValue() != null
                || table.foreignKeys().stream().anyMatch(key -> key.columnIds().contains(column.id()))) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    describe(table, column) + " must have no default and no foreign key before it can be generated");
        }
        // Rows are routed before their columns are generated. A dump of an earlier release may have such a key.
        if (table.partitionKey() != null
                && table.partitionKey().usesColumn(table, column)
                && !context.getCatalog().hasVersion5Semantics()
                && !context.isRestore()) {
            throw new SqlException(SqlState.INVALID_OBJECT_DEFINITION, "cannot use generated column in partition key");
        }
        Table newTable = table.withColumn(column.withConvertedValues(false)
                .withUnvalidated(!context.getCatalog().hasVersion5Semantics())
                .withGeneration(
                        context.prepareForStorage(table, action.value(), ExpressionKind.IMMUTABLE, column.type())));
        checkGenerations(context.getCatalog(), newTable);
        context.editor.put(newTable);
    }

    void setNotNull(Table table, Column column, boolean notNull) {
        Index primaryKey = table.findPrimaryKey();
        if (notNull && !column.notNull()) {
            new RowValidator(context, table).requireNotNull(column).checkAllRows();
            context.execution.reportMemberScan(table.oid(), -column.id());
        } else if (!notNull && column.identity() != Identity.NONE) {
            throw new SqlException(SqlState.SYNTAX_ERROR, describe(table, column) + " is an identity column");
        } else if (!notNull && primaryKey != null && primaryKey.getColumnIds().contains(column.id())) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION, "column \"" + column.name() + "\" is in a primary key");
        }
        context.editor.put(table.withColumn(column.withNotNull(notNull)));
    }

    void addIdentity(Table table, AlterTableAction.AddIdentity action) {
        Column column = table.getColumn(action.column());
        if (!column.notNull() || column.defaultValue() != null || column.generation() != null) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    describe(table, column) + " must be NOT NULL and have no default before identity can be added");
        }
        attachSequence(
                table,
                column,
                toIdentity(action.identity().isAlways()),
                action.identity().options());
    }

    void alterIdentity(Table table, AlterTableAction.AlterIdentity action) {
        Column column = table.getColumn(action.column());
        if (!checkIdentity(table, column, false)) {
            return;
        }
        if (action.isAlways() != null) {
            context.editor.put(
                    table.withColumn(column.withDefault(column.defaultValue(), toIdentity(action.isAlways()))));
        }
        context.getCatalog()
                .findIdentitySequence(table.oid(), column.id())
                .ifPresent(sequence -> new SequenceCommands(context).applyOptions(sequence, action.options()));
    }

    void dropIdentity(Table table, AlterTableAction.DropIdentity action) {
        Column column = table.getColumn(action.column());
        if (checkIdentity(table, column, action.ifExists())) {
            Optional<Sequence> sequence = context.getCatalog().findIdentitySequence(table.oid(), column.id());
            putDefault(table, column, null);
            sequence.ifPresent(new DropCommands(context, false)::dropObject);
        }
    }

    private boolean checkIdentity(Table table, Column column, boolean ifExists) {
        if (column.identity() == Identity.NONE) {
            context.skipOrThrow(
                    ifExists,
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    describe(table, column) + " is not an identity column");
        }
        return column.identity() != Identity.NONE;
    }

    private static String describe(Table table, Column column) {
        return "column \"%s\" of relation \"%s\"".formatted(column.name(), table.name());
    }

    private static String describeDuplicate(Table table, String columnName) {
        return "column \"%s\" of relation \"%s\" already exists".formatted(columnName, table.name());
    }
}
