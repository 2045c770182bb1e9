package dev.ordo.sql.ddl;

import com.google.common.base.Ascii;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ast.ParsedStatement;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Parser;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Keeps another role's routine from capturing a call in a RETURN or BEGIN ATOMIC body of an earlier release. Such a body is
 * stored like a string, whose names must stay unbound, so it cannot be rewritten.
 */
record UnmarkedBodies(DdlContext context, Catalog oldCatalog) {
    /** Checks the bodies that contain one of fragments, which are in lower case. */
    void checkCalls(Set<String> fragments) {
        if (context.editor.getChangedOids().stream()
                .noneMatch(oid -> context.getCatalog().findObject(oid) instanceof Routine)) {
            return;
        }
        for (Routine routine : oldCatalog.getObjects(Routine.class)) {
            if (routine.mayHaveUnmarkedBody()
                    && !context.access.canActAs(routine.header().ownerOid())
                    && fragments.stream().anyMatch(Ascii.toLowerCase(routine.body())::contains)) {
                Parser.parseScript(routine.body()).forEach(statement -> checkStatement(statement, routine));
            }
        }
    }

    private void checkStatement(ParsedStatement statement, Routine routine) {
        List<Integer> expected = listCalledOids(statement, routine, oldCatalog);
        List<Integer> actual = listCalledOids(statement, routine, context.support.loadCatalog());
        if (IntStream.range(0, Math.min(expected.size(), actual.size()))
                .anyMatch(i -> !expected.get(i).equals(actual.get(i)))) {
            throw SqlException.unsupported(
                            "a change after which a call in another role's routine \"%s\" would denote another function"
                                    .formatted(routine.name()))
                    .withHint("Choose another name, or make the change as that routine's owner.");
        }
    }

    /** Returns 0 for each call of a built-in function, and an empty list if statement cannot be bound. */
    private List<Integer> listCalledOids(ParsedStatement statement, Routine routine, Catalog catalog) {
        List<String> searchPath = routine.searchPath() != null
                ? Catalog.expandSearchPath(
                        routine.searchPath(),
                        catalog.getRole(routine.header().ownerOid()).name())
                : catalog.getDefinitionSearchPath(routine.schemaOid());
        try {
            return StandardBodies.resolveNames(statement.text(), routine, catalog, searchPath, context.support)
                    .calls()
                    .stream()
                    .map(ResolvedNames.CallTarget::routineOid)
                    .toList();
        } catch (SqlException e) {
            DefinitionRewriter.requireBindingError(e);
            return List.of();
        }
    }
}
