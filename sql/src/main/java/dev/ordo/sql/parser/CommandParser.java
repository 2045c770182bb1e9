package dev.ordo.sql.parser;

import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Dispatches the statements other than queries and data modifications, and parses the smallest of them. */
final class CommandParser {
    private final Parser parser;
    private final TokenStream tokens;

    CommandParser(Parser parser) {
        this.parser = parser;
        this.tokens = parser.tokens;
    }

    Statement parseCommand() {
        Statement sessionStatement = new SessionStatementParser(parser).parseSessionStatement();
        if (sessionStatement != null) {
            return sessionStatement;
        }
        tokens.rejectAny(
                "", "listen", "notify", "cluster", "load", "reassign", "security", "import", "checkpoint", "reindex");
        int mark = tokens.getMark();
        String keyword = tokens.peek().kind() == Token.Kind.WORD ? tokens.next().text() : "";
        return switch (keyword) {
            case "explain" -> parseExplain();
            case "do" -> parseDo();
            case "call" ->
                new Statement.Call(
                        tokens.expectQualifiedName(), tokens.parseArgumentList(parser.expressions::parseArgument));
            case "copy" -> new CopyParser(parser).parseCopy();
            case "create" -> new CreateParser(parser).parseCreate();
            case "alter" -> new AlterParser(parser).parseAlter();
            case "drop" -> new ObjectCommandParser(parser).parseDrop();
            case "comment" -> new ObjectCommandParser(parser).parseComment();
            case "grant", "revoke" -> new AccessControlParser(parser).parseGrant(keyword.equals("grant"));
            case "truncate" -> parseTruncate();
            case "refresh" -> {
                tokens.expect("materialized", "view");
                boolean isConcurrent = tokens.accept("concurrently");
                yield new DdlStatement.Refresh(
                        tokens.expectQualifiedName(), isConcurrent, new CreateParser(parser).parseWithData());
            }
            case "vacuum" -> parseMaintenance("VACUUM");
            case "analyze", "analyse" -> parseMaintenance("ANALYZE");
            case "schema" -> parseSchemaChange();
            case "lock" -> parseLock();
            default -> {
                tokens.rewind(mark);
                throw tokens.createSyntaxError();
            }
        };
    }

    private Statement parseExplain() {
        boolean analyze;
        boolean verbose;
        if (tokens.isAt("(") && !parser.queries.isAtParenthesizedQuery()) {
            Map<String, List<String>> options = new CopyParser(parser).parseOptionList();
            if (!options.getOrDefault("format", List.of("text")).equals(List.of("text"))) {
                throw tokens.createUnsupportedError("an EXPLAIN format other than TEXT");
            }
            analyze = isEnabled(options, "analyze");
            verbose = isEnabled(options, "verbose");
        } else {
            analyze = tokens.acceptAny("analyze", "analyse");
            verbose = tokens.accept("verbose");
        }
        tokens.rejectAny("EXPLAIN ", "execute", "create", "declare");
        return new Statement.Explain(parser.queries.parseDmlStatement(), analyze, verbose);
    }

    private static boolean isEnabled(Map<String, List<String>> options, String name) {
        List<String> value = options.get(name);
        return value != null
                && (value.isEmpty() || !List.of("false", "off", "0").contains(value.getFirst()));
    }

    private Statement parseDo() {
        skipPlpgsqlLanguage();
        String body = tokens.expectString();
        skipPlpgsqlLanguage();
        return new Statement.Do(body);
    }

    private void skipPlpgsqlLanguage() {
        if (tokens.accept("language")) {
            String language = tokens.expectLabelOrString();
            if (!language.equals("plpgsql")) {
                throw tokens.createUnsupportedError("DO in language " + language.toLowerCase(Locale.ROOT));
            }
        }
    }

    private Statement parseTruncate() {
        tokens.accept("table");
        List<QualifiedName> tables = tokens.parseList(() -> FromParser.parseTableName(tokens));
        boolean restartIdentity = !tokens.accept("continue", "identity") && tokens.accept("restart", "identity");
        return new DdlStatement.Truncate(tables, restartIdentity, ObjectCommandParser.parseCascade(tokens));
    }

    private Statement parseMaintenance(String commandTag) {
        if (tokens.isAt("(")) {
            new CopyParser(parser).parseOptionList();
        }
        while (tokens.isAtAny("full", "freeze", "verbose", "analyze", "analyse")) {
            tokens.next();
        }
        if (tokens.isAtStatementEnd()) {
            return new DdlStatement.Maintenance(commandTag, List.of(), List.of());
        }
        return new DdlStatement.Maintenance(
                commandTag,
                tokens.parseList(() -> {
                    QualifiedName table = tokens.expectQualifiedName();
                    tokens.parseOptionalIdentifierList();
                    return table;
                }),
                List.of());
    }

    private Statement parseSchemaChange() {
        tokens.expect("change");
        return switch (tokens.expectAny("start", "step", "finish", "rebuild", "cancel")) {
            case "start" -> {
                boolean isForcedOnline = tokens.accept("online");
                boolean isCreate = tokens.expectAny("create", "alter").equals("create");
                Statement statement =
                        isCreate ? new CreateParser(parser).parseCreate() : new AlterParser(parser).parseAlter();
                if (!(statement instanceof DdlStatement ddl)) {
                    throw tokens.createSyntaxError();
                }
                yield new DdlStatement.StartSchemaChange(ddl, isForcedOnline);
            }
            case "step" -> {
                int oid = parsePositiveInteger();
                tokens.expect("rows");
                yield new DdlStatement.AdvanceSchemaChange(oid, parsePositiveInteger());
            }
            case "finish" -> new DdlStatement.FinishSchemaChange(parsePositiveInteger());
            case "rebuild" -> new DdlStatement.RebuildIndex(parsePositiveInteger(), tokens.accept("automatic"));
            default -> new DdlStatement.CancelSchemaChange(tokens.accept("expired") ? 0 : parsePositiveInteger());
        };
    }

    private int parsePositiveInteger() {
        return Math.clamp(tokens.expectLong(), 1, Integer.MAX_VALUE);
    }

    private Statement parseLock() {
        tokens.accept("table");
        List<QualifiedName> tables = tokens.parseList(() -> FromParser.parseTableName(tokens));
        List<String> privileges = new ArrayList<>(List.of("UPDATE", "DELETE", "TRUNCATE"));
        if (tokens.isAt("in", "access", "share")) {
            privileges = List.of("SELECT");
        } else if (tokens.isAt("in", "row", "exclusive")) {
            privileges.add("INSERT");
        }
        boolean isShared =
                tokens.isAt("in", "access", "share") || tokens.isAt("in", "row") || tokens.isAt("in", "share", "mode");
        Query.LockStrength rowStrength = findRowStrength();
        if (tokens.accept("in")) {
            do {
                tokens.expectAny("access", "row", "share", "update", "exclusive");
            } while (!tokens.accept("mode"));
        }
        return new DdlStatement.Maintenance(
                "LOCK TABLE", tables, List.copyOf(privileges), !isShared, rowStrength, !tokens.accept("nowait"));
    }

    /** Returns null unless the lock mode at the current token excludes writes. */
    private Query.@Nullable LockStrength findRowStrength() {
        if (tokens.isAt("in", "access", "share") || tokens.isAt("in", "row") || tokens.isAt("in", "share", "update")) {
            return null;
        }
        if (tokens.isAt("in", "share")) {
            return tokens.isAt("in", "share", "mode") ? Query.LockStrength.SHARE : Query.LockStrength.NO_KEY_UPDATE;
        }
        return Query.LockStrength.UPDATE;
    }
}
