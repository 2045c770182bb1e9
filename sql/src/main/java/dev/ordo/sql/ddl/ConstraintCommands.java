package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport.ExpressionKind;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.TableConstraint;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.catalog.TableMember;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.ConstantContext;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Adds, validates and renames constraints. A member is first defined, which makes writers enforce
 * it, and then completed for the existing rows.
 */
final class ConstraintCommands {
    private final DdlContext context;

    ConstraintCommands(DdlContext context) {
        this.context = context;
    }

    static TableMember getConstraint(Table table, String name) {
        TableMember constraint = table.findConstraint(name);
        if (constraint == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, describe(table, name) + " does not exist");
        }
        return constraint;
    }

    /** Returns the check or foreign key called {@code name}. */
    static TableMember getValidatableConstraint(Table table, String name) {
        TableMember constraint = getConstraint(table, name);
        if (constraint instanceof Index) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE, describe(table, name) + " is not a foreign key or check constraint");
        }
        return constraint;
    }

    static String describe(Table table, String constraintName) {
        return "constraint \"%s\" of relation \"%s\"".formatted(constraintName, table.name());
    }

    /** Returns whether adding {@code constraint} has to read the table's rows. */
    static boolean needsCompletion(TableConstraint constraint) {
        return switch (constraint) {
            case TableConstraint.Key key -> key.indexName() == null;
            case TableConstraint.Exclusion _ -> true;
            case TableConstraint.Check check -> !check.notValid();
            case TableConstraint.ForeignKey key -> !key.notValid();
        };
    }

    void addConstraint(Table table, TableConstraint constraint) {
        addMember(table, defineConstraint(table, constraint), needsCompletion(constraint));
    }

    void addMember(Table table, TableMember member, boolean needsCompletion) {
        if (member instanceof Index index && index.kind() == Index.Kind.PRIMARY_KEY) {
            if (!index.isReadable() && !index.isDeferrable()) {
                cluster(context.getTable(table.oid()), index);
                return;
            }
            for (int columnId : index.getColumnIds()) {
                Table current = context.getTable(table.oid());
                new ColumnCommands(context).setNotNull(current, current.getColumn(columnId), true);
            }
        }
        if (needsCompletion) {
            completeMember(context.getTable(table.oid()), member);
        } else {
            context.editor.put(context.getTable(table.oid()).withMember(member));
        }
    }

    private void cluster(Table table, Index primaryKey) {
        Table clustered =
                table.withMember(primaryKey.withStorage(table.storageId()).withState(Index.State.READABLE));
        for (int columnId : primaryKey.getColumnIds()) {
            clustered = clustered.withColumn(clustered.getColumn(columnId).withNotNull(true));
        }
        if (!context.canBuildFrom(table, 0) && context.isEmpty(table)) {
            context.editor.put(clustered);
            return;
        }
        try {
            new TableStorage(context).rewrite(table, clustered, Map.of(), null);
        } catch (SqlException e) {
            throw RowValidator.translateError(e, table);
        }
    }

    /**
     * Adds a constraint of ADD COLUMN.
     *
     * @param uniformColumnName the new column if all rows have the same value in it, which spares a scan
     */
    void addColumnConstraint(Table table, TableConstraint constraint, @Nullable String uniformColumnName) {
        Column column = uniformColumnName == null ? null : table.getColumn(uniformColumnName);
        if (column != null && constraint instanceof TableConstraint.ForeignKey && column.missingValue() == null) {
            context.editor.put(
                    table.withMember(defineConstraint(table, constraint).markComplete()));
        } else if (column != null
                && constraint instanceof TableConstraint.Check definition
                && DdlContext.getColumnNames(definition.condition()).equals(List.of(column.name()))) {
            CheckConstraint check = defineCheck(table, definition);
            checkUniformValue(table, column, check);
            context.editor.put(table.withMember(check.markComplete()));
        } else {
            addConstraint(table, constraint);
        }
    }

    /** Checks the value that all rows have in the last column. It reads no row unless the value fails. */
    private void checkUniformValue(Table table, Column column, CheckConstraint check) {
        @Nullable Object[] row = new Object[table.columns().size()];
        row[row.length - 1] = column.missingValue() == null
                ? null
                : TextFormat.parse(column.type(), column.missingValue(), ConstantContext.INSTANCE);
        try {
            new RowValidator(context, table).requireCheck(check).checkRow(row);
        } catch (SqlException e) {
            if (!context.isEmpty(table)) {
                throw e;
            }
        }
    }

    /** Checks {@code constraint} and returns it as a member that is not yet in the table. */
    TableMember defineConstraint(Table table, TableConstraint constraint) {
        if (constraint.name() != null) {
            checkConstraintName(table, constraint.name());
        }
        return switch (constraint) {
            case TableConstraint.Key key -> defineKey(table, key);
            case TableConstraint.Exclusion exclusion -> new ExclusionBuilder(context).defineExclusion(table, exclusion);
            case TableConstraint.Check check -> defineCheck(table, check);
            case TableConstraint.ForeignKey key -> new ForeignKeyBuilder(context).defineForeignKey(table, key);
        };
    }

    static void checkConstraintName(Table table, String name) {
        if (table.findConstraint(name) != null) {
            throw new SqlException(SqlState.DUPLICATE_OBJECT, describe(table, name) + " already exists");
        }
    }

    private CheckConstraint defineCheck(Table table, TableConstraint.Check check) {
        List<String> columnNames = DdlContext.getColumnNames(check.condition());
        String name = check.name() != null
                ? check.name()
                : NameGenerator.generateName(
                        context.getCatalog(), table, columnNames.size() == 1 ? columnNames : List.of(), "check");
        return new CheckConstraint(
                context.editor.allocateOid(),
                name,
                context.prepareForStorage(table, check.condition(), ExpressionKind.CHECK, Types.BOOL),
                false);
    }

    private Index defineKey(Table table, TableConstraint.Key key) {
        if (key.isPrimary() && table.indexes().stream().anyMatch(index -> index.kind() == Index.Kind.PRIMARY_KEY)) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "multiple primary keys for table \"" + table.name() + "\" are not allowed");
        }
        Index.Kind kind = key.isPrimary() ? Index.Kind.PRIMARY_KEY : Index.Kind.UNIQUE_CONSTRAINT;
        if (key.indexName() != null) {
            Index index = getIndexForConstraint(table, key.indexName());
            if (key.name() != null && !key.name().equals(index.name())) {
                context.checkRelationName(table.schemaOid(), key.name(), false);
                index = index.withName(key.name());
            }
            return index.withKind(kind);
        }
        if (key.columns().stream().distinct().count() < key.columns().size()) {
            throw new SqlException(SqlState.DUPLICATE_COLUMN, "a column appears twice in the key " + key.columns());
        }
        IndexCommands indexes = new IndexCommands(context);
        List<Index.Key> keys = key.columns().stream()
                .map(name -> indexes.createKey(table, table.getColumn(name).id(), null, false, false))
                .toList();
        String name = key.name() != null
                ? key.name()
                : NameGenerator.generateName(
                        context.getCatalog(),
                        table,
                        key.isPrimary() ? List.of() : key.columns(),
                        key.isPrimary() ? "pkey" : "key");
        return indexes.defineIndex(table, name, kind, keys, null).withDeferrability(key.deferrability());
    }

    private Index getIndexForConstraint(Table table, String indexName) {
        TableIndex found = context.getCatalog()
                .findIndex(
                        new QualifiedName(
                                context.getCatalog()
                                        .getSchema(table.schemaOid())
                                        .name(),
                                indexName),
                        List.of());
        if (found == null || found.table().oid() != table.oid()) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "index \"%s\" of table \"%s\" does not exist".formatted(indexName, table.name()));
        }
        Index index = found.index();
        if (index.kind() != Index.Kind.UNIQUE_INDEX
                || !index.getExpressions().isEmpty()
                || index.keys().stream().anyMatch(key -> key.descending() || key.nullsFirst())) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "index \"" + indexName
                            + "\" must be unique, on plain columns in their default order, not partial, and not yet a constraint");
        }
        return index;
    }

    /** Indexes or checks all rows for {@code member} in this transaction, and stores it as complete. */
    void completeMember(Table table, TableMember member) {
        if (member.isComplete()) {
            return;
        }
        Table extended = table.withMember(member);
        context.editor.put(extended);
        switch (member) {
            case Index index -> context.fillIndex(extended, index);
            case CheckConstraint check ->
                new RowValidator(context, extended).requireCheck(check).checkAllRows();
            case ForeignKey key -> context.validateForeignKey(extended, key);
        }
        context.execution.reportMemberScan(table.oid(), member.oid());
        context.editor.put(table.withMember(member.markComplete()));
    }

    void renameMember(Table table, TableMember member, String newName) {
        if (member instanceof Index) {
            context.checkRelationName(table.schemaOid(), newName, false);
        }
        checkConstraintName(table, newName);
        context.editor.put(table.withMember(member.withName(newName)));
    }
}
