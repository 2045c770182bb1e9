package dev.ordo.transaction.readset;

import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.SchemaObject;
import java.util.Collections;
import java.util.Set;
import java.util.stream.Collectors;

/** Recognizes the queries that no schema change affects, such as {@code SELECT pg_advisory_lock(1)}. */
public final class BuiltInQueries {
    private static final Set<String> SEQUENCE_FUNCTION_NAMES = Set.of("nextval", "currval", "lastval", "setval");

    private BuiltInQueries() {}

    /** Returns whether prepared is a query without relations, whose functions and types have no namesake in catalog. */
    public static boolean usesNoObject(PreparedSql prepared, Catalog catalog) {
        Statement statement = prepared.getStatement();
        if (!(statement instanceof Query)
                || !SyntaxTrees.findAll(statement, FromItem.Relation.class).isEmpty()
                || !SyntaxTrees.findAll(statement, DmlStatement.class).stream().allMatch(Query.class::isInstance)) {
            return false;
        }
        Set<String> names = SyntaxTrees.findAll(statement, QualifiedName.class).stream()
                .map(QualifiedName::name)
                .collect(Collectors.toSet());
        return Collections.disjoint(names, SEQUENCE_FUNCTION_NAMES)
                && catalog.getObjects(SchemaObject.class).stream().noneMatch(object -> names.contains(object.name()))
                && prepared.getParameterTypes().stream()
                        .allMatch(type -> catalog.findObject(type.scalarType().oid()) == null);
    }
}
