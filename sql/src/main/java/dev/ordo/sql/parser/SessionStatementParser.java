package dev.ordo.sql.parser;

import com.google.common.base.Ascii;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.ast.SessionStatement.SetVariable;
import dev.ordo.sql.ast.SessionStatement.TransactionModes;
import dev.ordo.sql.ast.TypeName;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses transaction control, settings, prepared statements and cursors. */
final class SessionStatementParser {
    private static final Pattern UTC_OFFSET = Pattern.compile("([+-]?)(\\d{1,2})(?::([0-5]\\d))?");

    private final Parser parser;
    private final TokenStream tokens;

    SessionStatementParser(Parser parser) {
        this.parser = parser;
        this.tokens = parser.tokens;
    }

    /** Parses the next statement if it is one of this family; otherwise returns null and consumes nothing. */
    @Nullable
    SessionStatement parseSessionStatement() {
        if (tokens.peek().kind() != Token.Kind.WORD) {
            return null;
        }
        int mark = tokens.getMark();
        String keyword = tokens.next().text();
        return switch (keyword) {
            case "begin" -> {
                tokens.acceptAny("work", "transaction");
                yield new SessionStatement.Begin(parseTransactionModes(), false);
            }
            case "start" -> {
                tokens.expect("transaction");
                yield new SessionStatement.Begin(parseTransactionModes(), true);
            }
            case "commit", "end" -> parseTransactionEnd(true);
            case "rollback", "abort" -> parseTransactionEnd(false);
            case "savepoint" -> new SessionStatement.Savepoint(tokens.expectIdentifier());
            case "release" -> new SessionStatement.ReleaseSavepoint(parseSavepointName());
            case "set" -> parseSet();
            case "reset" -> new SessionStatement.ResetVariable(tokens.accept("all") ? null : parseVariableName());
            case "show" -> new SessionStatement.ShowVariable(tokens.accept("all") ? null : parseVariableName());
            case "discard" ->
                new SessionStatement.Discard(
                        tokens.accept("temporary") ? "temp" : tokens.expectAny("all", "plans", "sequences", "temp"));
            case "prepare" -> parsePrepare();
            case "execute" ->
                new SessionStatement.Execute(
                        tokens.expectIdentifier(),
                        tokens.isAt("(") ? tokens.parseParenthesizedList(parser::parseSourceExpression) : List.of());
            case "deallocate" -> {
                tokens.accept("prepare");
                yield new SessionStatement.Deallocate(parseNameOrAll());
            }
            case "declare" -> parseDeclare();
            case "fetch", "move" -> parseFetch(keyword.equals("move"));
            case "close" -> new SessionStatement.CloseCursor(parseNameOrAll());
            case "unlisten" -> {
                if (!tokens.accept("*")) {
                    tokens.expectIdentifier();
                }
                yield new SessionStatement.Unlisten();
            }
            default -> {
                tokens.rewind(mark);
                yield null;
            }
        };
    }

    private @Nullable String parseNameOrAll() {
        return tokens.accept("all") ? null : tokens.expectIdentifier();
    }

    private TransactionModes parseTransactionModes() {
        String isolationLevel = null;
        Boolean readOnly = null;
        while (!tokens.isAtStatementEnd()) {
            if (tokens.accept("isolation", "level")) {
                isolationLevel = parseIsolationLevel();
            } else if (tokens.accept("read")) {
                readOnly = tokens.expectAny("only", "write").equals("only");
            } else {
                tokens.accept("not");
                tokens.expect("deferrable");
            }
            tokens.accept(",");
        }
        return new TransactionModes(isolationLevel, readOnly);
    }

    private String parseIsolationLevel() {
        if (tokens.accept("repeatable", "read")) {
            return "repeatable read";
        }
        return tokens.accept("read")
                ? "read " + tokens.expectAny("committed", "uncommitted")
                : tokens.expectAny("serializable");
    }

    private SessionStatement parseTransactionEnd(boolean isCommit) {
        tokens.rejectAny(isCommit ? "COMMIT " : "ROLLBACK ", "prepared");
        tokens.acceptAny("work", "transaction");
        if (!isCommit && tokens.accept("to")) {
            return new SessionStatement.RollbackToSavepoint(parseSavepointName());
        }
        boolean chain = !tokens.accept("and", "no", "chain") && tokens.accept("and", "chain");
        return isCommit ? new SessionStatement.Commit(chain) : new SessionStatement.Rollback(chain);
    }

    private String parseSavepointName() {
        if (tokens.peek(1).isIdentifier()) {
            tokens.accept("savepoint");
        }
        return tokens.expectIdentifier();
    }

    private SessionStatement parseSet() {
        if (tokens.accept("session", "characteristics", "as", "transaction")) {
            return new SessionStatement.SetTransaction(parseTransactionModes(), true);
        }
        if (tokens.accept("constraints")) {
            List<QualifiedName> names =
                    tokens.accept("all") ? List.of() : tokens.parseList(tokens::expectQualifiedName);
            return new SessionStatement.SetConstraints(
                    names, tokens.expectAny("deferred", "immediate").equals("deferred"));
        }
        boolean isLocal = false;
        if (!tokens.isAt("session", "authorization") && !tokens.peek(1).is(".")) {
            isLocal = !tokens.accept("session") && tokens.accept("local");
        }
        if (tokens.accept("transaction")) {
            return tokens.accept("snapshot")
                    ? new SessionStatement.SetSnapshot(tokens.expectString())
                    : new SessionStatement.SetTransaction(parseTransactionModes(), false);
        }
        tokens.reject("xml", "option");
        boolean hasKeywordSyntax =
                !tokens.peek(1).is(".") && tokens.isAtAny("time", "session", "names", "schema", "role");
        String name = parseVariableName();
        if (!tokens.acceptAny("to", "=") && !hasKeywordSyntax) {
            throw tokens.createSyntaxError();
        }
        if (hasKeywordSyntax && name.equals("timezone") && tokens.accept("interval")) {
            return new SetVariable(name, List.of(parseOffsetHours()), isLocal);
        }
        boolean isDefault = tokens.accept("default") || (name.equals("timezone") && tokens.accept("local"));
        String settingName = switch (name) {
            case "names" -> "client_encoding";
            case "schema" -> "search_path";
            default -> name;
        };
        return new SetVariable(
                settingName, isDefault ? List.of() : tokens.parseList(tokens::expectOptionValue), isLocal);
    }

    /** Parses {@code '[+-]hh[:mm]' [HOUR [TO MINUTE]]}, and returns the decimal hours east of UTC. */
    private String parseOffsetHours() {
        Matcher offset = UTC_OFFSET.matcher(tokens.expectString());
        boolean hasHourField = tokens.accept("hour");
        boolean hasMinuteField = !hasHourField || tokens.accept("to", "minute");
        // Without a colon, only the qualifier HOUR makes the number mean hours.
        if (!offset.matches() || hasMinuteField != (offset.group(3) != null)) {
            throw tokens.createUnsupportedError("this form of SET TIME ZONE INTERVAL");
        }
        int minutes = 60 * Integer.parseInt(offset.group(2)) + (hasMinuteField ? Integer.parseInt(offset.group(3)) : 0);
        return offset.group(1) + String.format(Locale.ROOT, "%.6f", minutes / 60.0);
    }

    private String parseVariableName() {
        if (tokens.accept("time", "zone")) {
            return "timezone";
        }
        if (tokens.accept("session", "authorization")) {
            return "session_authorization";
        }
        if (tokens.accept("transaction", "isolation", "level")) {
            return "transaction_isolation";
        }
        StringBuilder name = new StringBuilder(tokens.expectIdentifier());
        while (tokens.accept(".")) {
            name.append('.').append(tokens.expectLabel());
        }
        return Ascii.toLowerCase(name);
    }

    private SessionStatement parsePrepare() {
        if (tokens.peek(1).kind() == Token.Kind.STRING) {
            tokens.rejectAny("PREPARE ", "transaction");
        }
        String name = tokens.expectIdentifier();
        List<TypeName> types =
                tokens.isAt("(") ? tokens.parseParenthesizedList(parser.types::parseTypeName) : List.of();
        tokens.expect("as");
        return new SessionStatement.Prepare(name, types, parser.parseWithText(parser.queries::parseDmlStatement));
    }

    private SessionStatement parseDeclare() {
        String name = tokens.expectIdentifier();
        while (!tokens.accept("cursor")) {
            tokens.rejectAny("a cursor with the option ", "scroll", "binary");
            if (!tokens.accept("no", "scroll")) {
                tokens.expectAny("insensitive", "asensitive");
            }
        }
        boolean withHold = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
        tokens.expect("for");
        return new SessionStatement.DeclareCursor(name, parser.parseWithText(parser.queries::parseQuery), withHold);
    }

    private SessionStatement parseFetch(boolean isMove) {
        long rowCount = 1;
        if (tokens.peek(1).kind() != Token.Kind.END && !tokens.peek(1).is(";")) {
            tokens.rejectAny("the cursor direction ", "prior", "first", "last", "absolute", "relative", "backward");
            tokens.acceptAny("next", "forward");
            if (tokens.accept("all")) {
                rowCount = Long.MAX_VALUE;
            } else if (!tokens.peek().isLabel()) {
                rowCount = tokens.expectLong();
            }
            if (rowCount < 1) {
                throw tokens.createUnsupportedError("a cursor row count below 1");
            }
            tokens.acceptAny("from", "in");
        }
        return new SessionStatement.Fetch(tokens.expectIdentifier(), rowCount, isMove);
    }
}
