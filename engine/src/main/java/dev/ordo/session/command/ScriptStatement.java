package dev.ordo.session.command;

import dev.ordo.sql.ast.ParsedStatement;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.parser.Parser;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One statement of the text that a client sent.
 *
 * @param offset the index of {@code text} in the whole text
 * @param command the statement's syntax tree if the session executes it, or null if the engine does
 */
public record ScriptStatement(
        String text, int offset, @Nullable SessionStatement command) {
    private static final List<String> DML_KEYWORDS = List.of("select", "update", "insert", "delete", "merge", "with");

    /** Drivers send these with every transaction, so they are parsed once. */
    private static final Map<String, List<ScriptStatement>> TRANSACTION_COMMANDS = Stream.of(
                    "BEGIN", "BEGIN READ ONLY", "COMMIT", "ROLLBACK")
            .flatMap(text -> Stream.of(text, text.toLowerCase(Locale.ROOT)))
            .flatMap(text -> Stream.of(text, text + ";"))
            .collect(Collectors.toUnmodifiableMap(text -> text, ScriptStatement::parseScript));

    static ScriptStatement of(ParsedStatement parsed) {
        return new ScriptStatement(
                parsed.text(),
                parsed.offset(),
                parsed.statement() instanceof SessionStatement command ? command : null);
    }

    /** Splits {@code script}. A single DML statement is not parsed here, since the engine usually has its plan. */
    public static List<ScriptStatement> split(String script) {
        int semicolonIndex = script.indexOf(';');
        if (startsWithDmlKeyword(script) && (semicolonIndex < 0 || semicolonIndex == script.length() - 1)) {
            return List.of(
                    new ScriptStatement(semicolonIndex < 0 ? script : script.substring(0, semicolonIndex), 0, null));
        }
        List<ScriptStatement> parsed = TRANSACTION_COMMANDS.get(script);
        return parsed != null ? parsed : parseScript(script);
    }

    private static List<ScriptStatement> parseScript(String script) {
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
