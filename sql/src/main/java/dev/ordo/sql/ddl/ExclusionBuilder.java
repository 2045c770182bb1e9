package dev.ordo.sql.ddl;

import dev.ordo.sql.ast.TableConstraint;
import dev.ordo.sql.catalog.Exclusion;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks and defines exclusion constraints. */
record ExclusionBuilder(DdlContext context) {
    private static final Set<String> COMMUTATIVE_OPERATORS = Set.of("=", "<>", "&&", "-|-");

    /** Returns the write-only index of the constraint, which is not yet in table. */
    Index defineExclusion(Table table, TableConstraint.Exclusion definition) {
        IndexCommands indexes = new IndexCommands(context);
        List<Index.Key> keys = definition.elements().stream()
                .map(element -> indexes.createKey(table, element))
                .toList();
        List<String> operators = definition.operators();
        List<Integer> elementIndexes = IntStream.range(0, keys.size())
                .boxed()
                .sorted(Comparator.comparingInt(i -> getKeyRank(keys.get(i).type(), operators.get(i))))
                .toList();
        Index index = indexes.defineIndex(
                        table,
                        definition.name() != null
                                ? definition.name()
                                : indexes.generateName(table, definition.elements(), "excl"),
                        Index.Kind.EXCLUSION_CONSTRAINT,
                        elementIndexes.stream().map(keys::get).toList(),
                        indexes.preparePredicate(table, definition.predicate()))
                .withDeferrability(definition.deferrability())
                .withExclusion(new Exclusion(
                        definition.method(),
                        elementIndexes.stream().map(operators::get).toList(),
                        IntStream.range(0, keys.size())
                                .mapToObj(elementIndexes::indexOf)
                                .toList()));
        return checkOperators(index);
    }

    private static int getKeyRank(SqlType type, String operator) {
        return operator.equals("=") ? 0 : operator.equals("&&") && type.kind() == TypeKind.RANGE ? 1 : 2;
    }

    /** Returns index, unless it is an exclusion constraint whose method lacks one of its operators. */
    static Index checkOperators(Index index) {
        Exclusion exclusion = index.exclusion();
        for (int i = 0; exclusion != null && i < index.keys().size(); i++) {
            SqlType type = index.keys().get(i).type();
            String operator = exclusion.operators().get(i);
            boolean isGist = exclusion.method().equals("gist");
            if (isGist && (type.isArray() || type.kind() == TypeKind.JSONB || type.kind() == TypeKind.RECORD)) {
                throw new SqlException(
                        SqlState.UNDEFINED_OBJECT,
                        "data type " + type.displayName()
                                + " has no default operator class for access method \"gist\"");
            }
            FunctionRegistry.getBuiltin().resolveOperator(operator, type, type);
            if (isGist
                    ? !COMMUTATIVE_OPERATORS.contains(operator) || (operator.equals("<>") && type.isRangeCategory())
                    : !operator.equals("=")) {
                throw new SqlException(
                        SqlState.WRONG_OBJECT_TYPE,
                        "operator %s of type %s cannot be used in an exclusion constraint with access method \"%s\""
                                .formatted(operator, type.displayName(), exclusion.method()));
            }
        }
        return index;
    }
}
