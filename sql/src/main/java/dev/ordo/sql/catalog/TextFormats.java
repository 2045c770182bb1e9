package dev.ordo.sql.catalog;

import dev.ordo.sql.bound.Dependency;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The stored forms of views and routines up to release 0.3.0. They are only read. */
final class TextFormats {
    /** Starts a RETURN or BEGIN ATOMIC body of release 0.3.0. */
    private static final String STANDARD_BODY_MARKER = "/* SQL-standard body */ ";

    private TextFormats() {}

    /** An object in such a form. */
    interface TextObject {
        CatalogObject convert();
    }

    record TextView(
            ObjectHeader header,
            List<Column> columns,
            String queryText,
            List<String> searchPath,
            List<Dependency> dependencies)
            implements TextObject {
        @Override
        public View convert() {
            return new View(
                    header,
                    columns,
                    StoredTree.ofText(new DefinitionText(queryText, searchPath, dependencies, false)),
                    Map.of());
        }
    }

    /** bodyStatus is not null for a string of cluster version 4 that looks like an earlier standard body. */
    record TextRoutine(
            ObjectHeader header,
            boolean isProcedure,
            List<Routine.Parameter> parameters,
            SqlType returnType,
            int returnRelationOid,
            boolean returnsSet,
            Routine.Language language,
            String body,
            Routine.Volatility volatility,
            boolean isStrict,
            boolean isSecurityDefiner,
            @Nullable List<String> searchPath,
            @Nullable String bodyStatus)
            implements TextObject {
        @Override
        public Routine convert() {
            boolean isSql = language == Routine.Language.SQL;
            boolean isStandard = isSql && body.startsWith(STANDARD_BODY_MARKER);
            // Releases 0.1.0 and 0.2.0 stored a standard body like a string without surrounding spaces or a final
            // semicolon.
            boolean isAmbiguous =
                    isSql && !isStandard && bodyStatus == null && body.equals(body.strip()) && !body.endsWith(";");
            String text = isStandard ? body.substring(STANDARD_BODY_MARKER.length()) : body;
            return new Routine(
                    header,
                    isProcedure,
                    parameters,
                    returnType,
                    returnRelationOid,
                    returnsSet,
                    language,
                    text,
                    isStandard ? StoredTree.ofText(new DefinitionText(text)) : null,
                    volatility,
                    isStrict,
                    isSecurityDefiner,
                    searchPath,
                    isAmbiguous,
                    true);
        }
    }
}
