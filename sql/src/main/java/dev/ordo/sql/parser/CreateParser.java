package dev.ordo.sql.parser;

import com.google.common.base.Ascii;
import dev.ordo.sql.ast.ColumnDefinition;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.DdlStatement.IndexElement;
import dev.ordo.sql.ast.LikeClause;
import dev.ordo.sql.ast.PartitionCommand;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SessionStatement;
import dev.ordo.sql.ast.SortKey;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.ast.TableConstraint;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Parses what follows CREATE. */
final class CreateParser {
    /** With byte order as the only collation, these operator classes sort as the default ones do. */
    private static final Set<String> PATTERN_OPERATOR_CLASSES =
            Set.of("text_pattern_ops", "varchar_pattern_ops", "bpchar_pattern_ops");

    private final Parser parser;
    private final TokenStream tokens;

    CreateParser(Parser parser) {
        this.parser = parser;
        this.tokens = parser.tokens;
    }

    Statement parseCreate() {
        boolean orReplace = tokens.accept("or", "replace");
        if (tokens.isAtAny("function", "procedure")) {
            return new RoutineParser(parser).parseCreateRoutine(orReplace);
        }
        if (tokens.accept("trigger")) {
            return new TriggerParser(parser).parseCreateTrigger(orReplace);
        }
        if (tokens.accept("view")) {
            return parseCreateView(orReplace);
        }
        if (tokens.isAt("database") && tokens.peek(1).text().equals(TokenStream.DATABASE_NAME)) {
            throw new SqlException(
                    SqlState.DUPLICATE_DATABASE, "database \"" + TokenStream.DATABASE_NAME + "\" already exists");
        }
        if (!orReplace && tokens.accept("policy")) {
            return new PolicyParser(parser).parseCommand("CREATE");
        }
        ObjectCommandParser.rejectUnsupportedKind(tokens, "CREATE ");
        if (tokens.isAtAny("temp", "temporary", "local", "global")) {
            throw tokens.createUnsupportedError("CREATE TEMPORARY");
        }
        if (orReplace) {
            throw tokens.createSyntaxError();
        }
        if (tokens.accept("materialized", "view")) {
            boolean ifNotExists = parseIfNotExists();
            return parseCreateTableAs(tokens.expectQualifiedName(), ifNotExists, true);
        }
        if (tokens.accept("publication")) {
            return new PublicationParser(tokens).parseCreate();
        }
        tokens.accept("unlogged");
        boolean isUnique = tokens.isAt("unique", "index") && tokens.accept("unique");
        String kind =
                tokens.expectAny("table", "index", "sequence", "schema", "type", "extension", "role", "user", "group");
        return switch (kind) {
            case "table" -> parseCreateTable();
            case "index" -> parseCreateIndex(isUnique);
            case "sequence" -> {
                boolean ifNotExists = parseIfNotExists();
                yield new DdlStatement.CreateSequence(
                        tokens.expectQualifiedName(), ifNotExists, new SequenceOptionParser(parser).parseOptions());
            }
            case "schema" -> parseCreateSchema();
            case "type" -> parseCreateType();
            case "extension" -> parseCreateExtension();
            default ->
                new DdlStatement.CreateRole(
                        tokens.expectIdentifier(),
                        new AccessControlParser(parser).parseRoleOptions(kind.equals("user")));
        };
    }

    private boolean parseIfNotExists() {
        return tokens.accept("if", "not", "exists");
    }

    private Statement parseCreateTable() {
        boolean ifNotExists = parseIfNotExists();
        QualifiedName name = tokens.expectQualifiedName();
        tokens.rejectAny("CREATE TABLE ... ", "of");
        if (tokens.accept("partition", "of")) {
            PartitionCommand command = new PartitionParser(parser).parseCreatePartition(name, ifNotExists);
            skipTableOptions();
            return new DdlStatement.ChangePartitions(command);
        }
        if (!tokens.isAt("(")
                || (tokens.peek(1).isIdentifier()
                        && (tokens.peek(2).is(",") || tokens.peek(2).is(")")))) {
            return parseCreateTableAs(name, ifNotExists, false);
        }
        TableElementParser elements = new TableElementParser(parser);
        List<ColumnDefinition> columns = new ArrayList<>();
        List<TableConstraint> constraints = new ArrayList<>();
        List<LikeClause> likeClauses = new ArrayList<>();
        tokens.expect("(");
        if (!tokens.isAt(")")) {
            do {
                if (tokens.accept("like")) {
                    likeClauses.add(elements.parseLikeClause(columns.size()));
                } else if (elements.isAtTableConstraint()) {
                    constraints.add(elements.parseTableConstraint());
                } else {
                    columns.add(elements.parseColumn(constraints));
                }
            } while (tokens.accept(","));
        }
        tokens.expect(")");
        tokens.rejectAny("CREATE TABLE ... ", "inherits");
        PartitionCommand.Key key = new PartitionParser(parser).parseOptionalKey();
        skipTableOptions();
        DdlStatement.CreateTable table = new DdlStatement.CreateTable(
                name, ifNotExists, List.copyOf(columns), List.copyOf(constraints), List.copyOf(likeClauses));
        return key == null ? table : new DdlStatement.ChangePartitions(new PartitionCommand.CreateRoot(table, key));
    }

    private void skipTableOptions() {
        if (!tokens.accept("using", "heap")) {
            tokens.rejectAny("CREATE TABLE ... ", "using");
        }
        tokens.accept("without", "oids");
        new TableElementParser(parser).skipStorageClauses();
    }

    private Statement parseCreateTableAs(QualifiedName name, boolean ifNotExists, boolean isMaterializedView) {
        List<String> columnNames = tokens.parseOptionalIdentifierList();
        skipTableOptions();
        tokens.expect("as");
        if (!isMaterializedView && tokens.isAt("execute")) {
            String prefix = "CREATE TABLE " + (ifNotExists ? "IF NOT EXISTS " : "") + Identifiers.quote(name)
                    + (columnNames.isEmpty()
                            ? ""
                            : columnNames.stream().map(Identifiers::quote).collect(Collectors.joining(", ", " (", ")")))
                    + " AS ";
            return new SessionStatement.CreateTableAsExecute(
                    prefix, (SessionStatement.Execute) parser.parseStatement(), parseWithData() ? "" : " WITH NO DATA");
        }
        return new DdlStatement.CreateTableAs(
                name, ifNotExists, columnNames, parser.queries.parseQuery(), parseWithData(), isMaterializedView);
    }

    boolean parseWithData() {
        return tokens.accept("with", "data") || !tokens.accept("with", "no", "data");
    }

    private DdlStatement parseCreateIndex(boolean isUnique) {
        tokens.accept("concurrently");
        boolean ifNotExists = parseIfNotExists();
        String name = ifNotExists ? tokens.expectIdentifier() : tokens.acceptIdentifier();
        tokens.expect("on");
        QualifiedName table = FromParser.parseTableName(tokens);
        if (tokens.accept("using") && !tokens.acceptAny("btree", "hash")) {
            throw tokens.createUnsupportedError(
                    "the index method " + tokens.peek().text());
        }
        List<IndexElement> elements = tokens.parseParenthesizedList(this::parseIndexElement);
        new TableElementParser(parser).skipIndexClauses();
        SourceExpression predicate = tokens.accept("where") ? parser.parseSourceExpression() : null;
        return new DdlStatement.CreateIndex(name, table, isUnique, ifNotExists, elements, predicate);
    }

    IndexElement parseIndexElement() {
        SourceExpression expression = tokens.isAt("(")
                ? new TableElementParser(parser).parseParenthesizedExpression()
                : parser.parseSourceExpression(parser.expressions::parseOperand);
        parser.expressions.skipCollation();
        if (tokens.peek().isIdentifier() && !tokens.isAt("nulls")) {
            String operatorClass = tokens.expectQualifiedName().name();
            if (!PATTERN_OPERATOR_CLASSES.contains(operatorClass)) {
                throw tokens.createUnsupportedError("the operator class " + operatorClass);
            }
        }
        SortKey order = parser.queries.parseSortDirection(expression.expression());
        return new IndexElement(expression, order.descending(), order.nullsFirst());
    }

    private DdlStatement parseCreateView(boolean orReplace) {
        QualifiedName name = tokens.expectQualifiedName();
        List<String> columnNames = tokens.parseOptionalIdentifierList();
        Map<String, String> options = tokens.accept("with") ? parseViewOptions() : new LinkedHashMap<>();
        tokens.expect("as");
        Token first = tokens.peek();
        parser.queries.parseQuery();
        String queryText = tokens.getTextFrom(first);
        if (tokens.accept("with")) {
            options.put(
                    "check_option",
                    tokens.isAtAny("local", "cascaded") ? tokens.next().text() : "cascaded");
            tokens.expect("check", "option");
        }
        return new DdlStatement.CreateView(name, orReplace, columnNames, options, queryText);
    }

    Map<String, String> parseViewOptions() {
        Map<String, String> options = new LinkedHashMap<>();
        tokens.parseParenthesizedList(() -> Map.entry(
                        tokens.expectLabel(),
                        tokens.accept("=") ? Ascii.toLowerCase(tokens.expectOptionValue()) : "true"))
                .forEach(option -> options.put(option.getKey(), option.getValue()));
        return options;
    }

    private DdlStatement parseCreateSchema() {
        boolean ifNotExists = parseIfNotExists();
        if (tokens.isAt("authorization") && !tokens.peek(1).isIdentifier()) {
            throw tokens.createUnsupportedError("a schema that is named after the current role");
        }
        String name = tokens.isAt("authorization") ? tokens.peek(1).text() : tokens.expectIdentifier();
        String owner = tokens.accept("authorization") ? AccessControlParser.parseRoleName(tokens) : null;
        tokens.rejectAny("CREATE SCHEMA ... ", "create", "grant");
        return new DdlStatement.CreateSchema(name, owner, ifNotExists);
    }

    private DdlStatement parseCreateType() {
        QualifiedName name = tokens.expectQualifiedName();
        if (!tokens.accept("as", "enum")) {
            throw tokens.createUnsupportedError("CREATE TYPE other than AS ENUM");
        }
        return new DdlStatement.CreateEnum(name, tokens.parseArgumentList(tokens::expectString));
    }

    private DdlStatement parseCreateExtension() {
        parseIfNotExists();
        String name = tokens.expectIdentifier();
        tokens.accept("with");
        while (!tokens.isAtStatementEnd()) {
            if (!tokens.accept("cascade")) {
                tokens.expectAny("schema", "version");
                tokens.expectLabelOrString();
            }
        }
        return new DdlStatement.CreateExtension(name);
    }
}
