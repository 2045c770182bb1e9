package dev.ordo.sql;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the names in the text of a query or an expression denote under one catalog. The keys of the maps are source offsets.
 *
 * @param targets each column, function and other object that the text names, in binding order. A target does not depend on
 *     the object's name, so two texts of one structure mean the same if their targets are equal
 * @param operators each operator, with as much of its operand types as its result depends on
 * @param rowTypeOids the relation of each cast to a row type
 * @param objectLiterals the values of the literals of type regclass, regtype, regproc or regprocedure, or of an enum type
 * @param literalTypes the type that each quoted literal is parsed as
 * @param fields the column that each field selection from a row type reads
 * @param implicitInsertColumns the columns that each INSERT without a column list fills, by the offset of its table
 * @param parameterReferences the form with {@code $n} of each name that denotes a parameter or its field
 * @param castEnumOids the enum types that are cast to or from text, so that the result depends on their labels
 * @param narrowNullIfTypes the type of each NULLIF that would have a wider one in the stored text of a view
 */
public record ResolvedNames(
        List<Object> targets,
        List<Object> operators,
        List<View.Dependency> dependencies,
        List<CallTarget> calls,
        Map<Integer, Integer> rowTypeOids,
        Map<Integer, Literal> objectLiterals,
        Map<Integer, SqlType> literalTypes,
        Map<Integer, View.Dependency> fields,
        List<RowSource> rowSources,
        List<RecordExpansion> recordExpansions,
        Set<Integer> castEnumOids,
        List<TargetColumn> targetColumns,
        List<ItemColumn> itemColumns,
        Map<Integer, List<String>> implicitInsertColumns,
        Map<Integer, String> parameterReferences,
        List<AliasedField> aliasedFields,
        Map<Integer, SqlType> narrowNullIfTypes,
        DdlSupport.QueryDescription description) {
    /** A call of name. routineOid is 0 for a built-in function. */
    public record CallTarget(QualifiedName name, int routineOid) {}

    /** The value of a literal. */
    public record Literal(SqlType type, Object value) {}

    /** An item of FROM that starts with name, and whose leading columns are those of the relation relationOid. */
    public record RowSource(QualifiedName name, FromItem.@Nullable Alias alias, int relationOid) {}

    /** {@code (record).*}, and the fields that it stands for. */
    public record RecordExpansion(Expression.FieldSelection selection, List<String> fieldNames) {}

    /** A selection from the row of the table called itemName, whose meaning depends on whether it sees the column aliases. */
    public record AliasedField(Expression.FieldSelection selection, String itemName) {}

    /** A reference to a column of the table that a statement modifies. */
    public record TargetColumn(Expression.ColumnReference reference, View.Dependency origin) {}

    /** A reference to a column of the item called itemName. relationOid is 0 unless the column has its name from that relation. */
    public record ItemColumn(Expression.ColumnReference reference, String itemName, int relationOid) {}
}
