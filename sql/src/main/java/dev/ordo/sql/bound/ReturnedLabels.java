package dev.ordo.sql.bound;

import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;

/** Makes a literal that a standard body returns a value of its enum type, so that it follows a rename of its label. */
public final class ReturnedLabels {
    private ReturnedLabels() {}

    /** Returns statements with the result of the last one bound to returnType, if that is an enum type. */
    public static List<BoundStatement> bindResult(List<BoundStatement> statements, SqlType returnType) {
        List<BoundStatement> result = new ArrayList<>(statements);
        if (!result.isEmpty() && returnType.kind() == TypeKind.ENUM) {
            result.add(bindReturnedLabel(result.removeLast(), returnType));
        }
        return result;
    }

    private static BoundStatement bindReturnedLabel(BoundStatement statement, SqlType enumType) {
        if (statement instanceof BoundQuery query
                && query.orderBy().isEmpty()
                && query.body() instanceof BoundQuery.Select select
                && select.columns().size() == 1
                && select.groupBy().isEmpty()
                && select.distinctOn().isEmpty()
                && select.columns().getFirst().value() instanceof BoundExpression.Constant(SqlType _, String label)) {
            BoundExpression value = new BoundExpression.Constant(enumType, TextFormat.parseEnum(enumType, label));
            return query.withBody(
                    select.withColumns(List.of(select.columns().getFirst().withValue(value))));
        }
        return statement;
    }
}
