package dev.ordo.sql.ddl;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.NameRewriter;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.parser.Parser;
import java.util.stream.Collectors;

/** Keeps the names in a RETURN or BEGIN ATOMIC body bound to the objects that they denoted when it was defined. */
final class StandardBodies {
    /** Starts such a body in the catalog. Unlike a catalog field, earlier releases accept it, and a dump keeps it. */
    private static final String MARKER = "/* SQL-standard body */ ";

    private StandardBodies() {}

    /** Returns body as it is stored, with the names that rewriter gives. */
    static String rewriteBody(String body, NameRewriter rewriter) {
        return Parser.parseScript(body).stream()
                .map(statement -> rewriter.rewriteStatement(statement.text()))
                .collect(Collectors.joining(";\n", MARKER, ""));
    }

    /** Gives each object of oldCatalog its present name in all such bodies. */
    static void applyRenames(Catalog oldCatalog, DdlContext context) {
        Catalog catalog = context.getCatalog();
        for (Routine routine : catalog.getObjects(Routine.class)) {
            if (routine.language() == Routine.Language.SQL && routine.body().startsWith(MARKER)) {
                String body = rewriteBody(
                        routine.body().substring(MARKER.length()), NameRewriter.createForRenames(oldCatalog, catalog));
                if (!body.equals(routine.body())) {
                    context.editor.put(routine.withBody(body));
                }
            }
        }
    }
}
