package dev.ordo.sql.legacy;

import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.analyzer.AnalysisContext;
import dev.ordo.sql.analyzer.Dialect;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.bound.Dependencies;
import dev.ordo.sql.bound.Dependency;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.parser.Parser;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Guards the SQL routines of releases 0.1.0 and 0.2.0, which stored RETURN and BEGIN ATOMIC like a string. The names of a string
 * follow the caller's search path, and those of the other forms do not. Whatever would tell the forms apart is refused.
 */
public record AmbiguousBodies(FunctionRegistry functions, SiteObjects siteObjects) {
    /** Raises 0A000 if statement, which is in the body of routine, uses other objects under searchPath than in the routine's schema. */
    public void checkStatement(Catalog catalog, Routine routine, Statement statement, List<String> searchPath) {
        if (routine.searchPath() == null
                && differ(
                        findUsedOids(catalog, routine, statement, getSearchPath(catalog, routine)),
                        findUsedOids(catalog, routine, statement, searchPath))) {
            throw SqlException.unsupported(
                            "a search_path that changes the meaning of routine \"%s\" from before release 0.3.0"
                                    .formatted(routine.name()))
                    .withHint("Run its CREATE OR REPLACE again, and end a quoted body with a semicolon.");
        }
    }

    /** Raises 0A000 if the role of access has created or renamed a routine that captures a call in another role's body. */
    public void checkCalls(Catalog oldCatalog, Catalog catalog, AccessControl access) {
        for (Routine routine : oldCatalog.getPossibleUsers(Routine.class)) {
            if (routine.hasAmbiguousBody()
                    && !access.canActAs(routine.header().ownerOid())
                    && Parser.parseScript(routine.body()).stream()
                            .anyMatch(parsed -> differ(
                                    findUsedOids(
                                            oldCatalog,
                                            routine,
                                            parsed.statement(),
                                            getSearchPath(oldCatalog, routine)),
                                    findUsedOids(
                                            catalog,
                                            routine,
                                            parsed.statement(),
                                            getSearchPath(oldCatalog, routine))))) {
                throw SqlException.unsupported(
                                "a change after which a call in another role's routine \"%s\" would denote another function"
                                        .formatted(routine.name()))
                        .withHint("Choose another name, or make the change as that routine's owner.");
            }
        }
    }

    /** Returns catalog as a dump shows it. A restore has an empty search path, so each body that it may call gets its own. */
    public Catalog addSearchPaths(Catalog catalog) {
        Catalog result = catalog;
        for (Routine routine : catalog.getObjects(Routine.class)) {
            if (routine.hasAmbiguousBody() && routine.searchPath() == null && needsSearchPath(catalog, routine)) {
                result = result.withUnstoredObject(routine.withSearchPath(
                        getSearchPath(catalog, routine).stream().distinct().toList()));
            }
        }
        return result;
    }

    /** A body that names an object with a namesake could be a string that serves several schemas. */
    private boolean needsSearchPath(Catalog catalog, Routine routine) {
        List<BoundStatement> statements;
        try {
            statements = TextDefinitionReader.bindStatements(
                    routine, createContext(catalog, getSearchPath(catalog, routine)));
        } catch (SqlException _) {
            return false;
        }
        boolean mayRunInRestore = routine.volatility() != Routine.Volatility.VOLATILE
                || TextDefinitionReader.hasReturnForm(routine, statements)
                || catalog.getObjects(Table.class).stream()
                        .flatMap(table -> table.listTrees().stream())
                        .anyMatch(tree -> tree.dependsOn(routine.oid()));
        List<Dependency> dependencies = Dependencies.of(statements);
        return mayRunInRestore
                && !dependencies.isEmpty()
                && dependencies.stream().noneMatch(dependency -> hasNamesake(catalog, dependency.oid()));
    }

    private static boolean hasNamesake(Catalog catalog, int oid) {
        return catalog.findObject(oid) instanceof SchemaObject object
                && catalog.getObjects(SchemaObject.class).stream()
                        .anyMatch(other -> other.schemaOid() != object.schemaOid()
                                && other.name().equals(object.name()));
    }

    private static List<String> getSearchPath(Catalog catalog, Routine routine) {
        return routine.searchPath() != null
                ? Catalog.expandSearchPath(
                        routine.searchPath(),
                        catalog.getRole(routine.header().ownerOid()).name())
                : catalog.getDefinitionSearchPath(routine.schemaOid());
    }

    private static boolean differ(@Nullable List<Integer> expectedOids, @Nullable List<Integer> actualOids) {
        return expectedOids != null && actualOids != null && !expectedOids.equals(actualOids);
    }

    /** Returns the routine of each call in statement and all of its objects, or null if it cannot be bound. */
    private @Nullable List<Integer> findUsedOids(
            Catalog catalog, Routine routine, Statement statement, List<String> searchPath) {
        try {
            BoundStatement tree =
                    TextDefinitionReader.bindStatement(statement, routine, createContext(catalog, searchPath));
            return Stream.concat(
                            BoundTrees.findAll(tree, BoundExpression.RoutineCall.class).stream()
                                    .map(BoundExpression.RoutineCall::routineOid),
                            Dependencies.of(tree).stream().map(Dependency::oid).distinct())
                    .toList();
        } catch (SqlException _) {
            return null;
        }
    }

    private AnalysisContext createContext(Catalog catalog, List<String> searchPath) {
        return new AnalysisContext(catalog, functions, siteObjects, null, searchPath, Dialect.STANDARD, null);
    }
}
