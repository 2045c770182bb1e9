package dev.ordo.sql.ddl;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.ast.TableConstraint;
import dev.ordo.sql.ast.TableConstraint.ReferentialAction;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.ForeignKey;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.executor.table.ForeignKeyLink;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.TypeKind;
import java.util.List;
import java.util.Set;

/** Resolves and checks the definition of a foreign key. */
final class ForeignKeyBuilder {
    private final DdlContext context;

    ForeignKeyBuilder(DdlContext context) {
        this.context = context;
    }

    /** Returns the key, not yet validated and not yet in {@code table}. */
    ForeignKey defineForeignKey(Table table, TableConstraint.ForeignKey definition) {
        Table referenced = context.getTable(definition.referencedTable());
        context.access.checkPrivilege(referenced, Privilege.REFERENCES);
        List<Integer> columnIds = getColumnIds(table, definition.columns());
        if (assignsColumns(definition)
                && columnIds.stream().anyMatch(id -> table.getColumn(id).generation() != null)) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "invalid ON UPDATE or ON DELETE action for foreign key constraint containing generated column");
        }
        if (definition.referencedColumns().isEmpty() && referenced.findPrimaryKey() == null) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "there is no primary key for referenced table \"" + referenced.name() + "\"");
        }
        List<Integer> referencedIds = definition.referencedColumns().isEmpty()
                ? requireNonNull(referenced.findPrimaryKey()).getColumnIds()
                : getColumnIds(referenced, definition.referencedColumns());
        Index index = getUniqueIndex(referenced, referencedIds);
        if (columnIds.size() != referencedIds.size()) {
            throw new SqlException(
                    SqlState.INVALID_FOREIGN_KEY,
                    "number of referencing and referenced columns for foreign key disagree");
        }
        String name = definition.name() != null
                ? definition.name()
                : NameGenerator.generateName(context.getCatalog(), table, definition.columns(), "fkey");
        ForeignKey key = new ForeignKey(
                context.editor.allocateOid(),
                name,
                table.oid(),
                columnIds,
                referenced.oid(),
                referencedIds,
                index.oid(),
                definition.matchFull(),
                definition.onDelete(),
                definition.onUpdate(),
                definition.deferrability(),
                false);
        checkTypes(key);
        return key;
    }

    private static boolean assignsColumns(TableConstraint.ForeignKey definition) {
        Set<ReferentialAction> resets = Set.of(ReferentialAction.SET_NULL, ReferentialAction.SET_DEFAULT);
        return resets.contains(definition.onDelete())
                || resets.contains(definition.onUpdate())
                || definition.onUpdate() == ReferentialAction.CASCADE;
    }

    private static List<Integer> getColumnIds(Table table, List<String> columnNames) {
        return columnNames.stream().map(name -> table.getColumn(name).id()).toList();
    }

    private static Index getUniqueIndex(Table table, List<Integer> columnIds) {
        boolean hasDeferrableMatch = false;
        for (Index index : table.indexes()) {
            if (index.isDeclaredUnique()
                    && index.isReadable()
                    && index.predicate() == null
                    && index.keys().size() == columnIds.size()
                    && Set.copyOf(columnIds).size() == columnIds.size()
                    && index.getColumnIds().containsAll(columnIds)) {
                if (index.isUnique()) {
                    return index;
                }
                hasDeferrableMatch = true;
            }
        }
        if (hasDeferrableMatch) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot use a deferrable unique constraint for referenced table \"" + table.name() + "\"");
        }
        throw new SqlException(
                SqlState.INVALID_FOREIGN_KEY,
                "there is no unique constraint matching given keys for referenced table \"" + table.name() + "\"");
    }

    /** Checks that each referencing column has values of the same family as its referenced column. */
    void checkTypes(ForeignKey key) {
        Table table = context.getTable(key.tableOid());
        Table referenced = context.getTable(key.referencedTableOid());
        for (int position = 0; position < key.columnIds().size(); position++) {
            Column column = table.getColumn(key.columnIds().get(position));
            Column target = referenced.getColumn(key.referencedColumnIds().get(position));
            boolean areDifferentEnums =
                    column.type().kind() == TypeKind.ENUM && !column.type().isSameAs(target.type());
            if (areDifferentEnums
                    || !(KeyCodec.isCompatible(column.type(), target.type())
                            || ForeignKeyLink.ignoresPadding(column.type(), target.type()))) {
                boolean isConvertible = Casts.find(column.type(), target.type(), CastContext.IMPLICIT) != null;
                throw new SqlException(
                                isConvertible ? SqlState.FEATURE_NOT_SUPPORTED : SqlState.DATATYPE_MISMATCH,
                                "foreign key constraint \"" + key.name() + "\" cannot be implemented")
                        .withDetail("Key columns \"%s\" and \"%s\" are of incompatible types: %s and %s."
                                .formatted(
                                        column.name(),
                                        target.name(),
                                        column.type().displayName(),
                                        target.type().displayName()));
            }
        }
    }
}
