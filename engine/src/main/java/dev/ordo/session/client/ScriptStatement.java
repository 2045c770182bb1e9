package dev.ordo.session.client;

import dev.ordo.sql.ast.ParsedStatement;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.parser.Parser;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One statement of the text that a client sent.
 *
 * @param offset the index of {@code text} in the whole text
 * @param command the statement's syntax tree if the session executes it, or null if the engine does
 */
record ScriptStatement(String text, int offset, @Nullable SessionStatement command) {
    private static final List<String> DML_KEYWORDS = List.of("select", "update", "insert", "delete", "with");

    static ScriptStatement of(ParsedStatement parsed) {
        return new ScriptStatement(
                parsed.text(),
                parsed.offset(),
                parsed.statement() instanceof SessionStatement command ? command : null);
    }

    /** Splits {@code script}. A single DML statement is not parsed here, since the engine usually has its plan. */
    static List<ScriptStatement> split(String script) {
        int semicolonIndex = script.indexOf(';');
        if (startsWithDmlKeyword(script) && (semicolonIndex < 0 || semicolonIndex == script.length() - 1)) {
            return List.of(
                    new ScriptStatement(semicolonIndex < 0 ? script : script.substring(0, semicolonIndex), 0, null));
        }
        return Parser.parseScript(script).stream().map(ScriptStatement::of).toList();
    }

    private static boolean startsWithDmlKeyword(String script) {
        for (String keyword : DML_KEYWORDS) {
            if (script.regionMatches(true, 0, keyword, 0, keyword.length())) {
                return true;
            }
        }
        return false;
    }
}
