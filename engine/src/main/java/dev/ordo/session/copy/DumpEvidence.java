package dev.ordo.session.copy;

import dev.ordo.sql.ast.SessionStatement;
import java.util.List;

/** What a COPY FROM and its session have in common with those of pg_dump, in whose data a leading U+FEFF is no byte order mark. */
public enum DumpEvidence {
    NONE,
    /** It has a schema and a column list, and no options. It is a dump's if its data has an end marker too. */
    STATEMENT,
    /** The session also has the empty search path that a dump sets. */
    STATEMENT_AND_SESSION;

    public static DumpEvidence classifyCopy(SessionStatement.Copy copy, List<String> searchPath) {
        if (copy.table() == null
                || copy.table().schema() == null
                || copy.columns().isEmpty()
                || !copy.options().isEmpty()) {
            return NONE;
        }
        return searchPath.stream().allMatch(String::isEmpty) ? STATEMENT_AND_SESSION : STATEMENT;
    }
}
