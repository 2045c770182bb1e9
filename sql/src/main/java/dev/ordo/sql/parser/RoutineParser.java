package dev.ordo.sql.parser;

import com.google.common.base.Ascii;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.DdlStatement.FunctionParameter;
import dev.ordo.sql.ast.DdlStatement.ParameterMode;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Parses one CREATE or ALTER of a function or procedure, or the parameter list that identifies a function. */
final class RoutineParser {
    private final Parser parser;
    private final TokenStream tokens;
    private @Nullable String language;
    private @Nullable String body;
    private boolean hasStandardBody;
    private boolean hasReturnBody;
    private @Nullable String volatility;
    private @Nullable Boolean isStrict;
    private @Nullable Boolean isSecurityDefiner;
    private boolean changesSearchPath;
    private @Nullable List<String> searchPath;

    RoutineParser(Parser parser) {
        this.parser = parser;
        this.tokens = parser.tokens;
    }

    DdlStatement parseCreateRoutine(boolean orReplace) {
        boolean isProcedure = tokens.next().is("procedure");
        QualifiedName name = tokens.expectQualifiedName();
        List<FunctionParameter> parameters = new ArrayList<>(parseParameters());
        TypeName returnType = null;
        boolean returnsSet = false;
        if (!isProcedure && tokens.accept("returns", "table")) {
            returnsSet = true;
            parameters.addAll(tokens.parseParenthesizedList(
                    () -> new FunctionParameter(tokens.expectIdentifier(), ParameterMode.TABLE, parseType(), null)));
        } else if (!isProcedure && !tokens.isAt("returns", "null") && tokens.accept("returns")) {
            returnsSet = tokens.accept("setof");
            tokens.rejectAny("a function that returns ", "event_trigger");
            returnType = parseType();
        }
        while (!tokens.isAtStatementEnd()) {
            if (isProcedure && isAtFunctionOption()) {
                throw new SqlException(
                        SqlState.INVALID_FUNCTION_DEFINITION,
                        "invalid attribute in procedure definition: "
                                + tokens.peek().text());
            }
            if (body != null && tokens.isAtAny("as", "return", "begin")) {
                throw new SqlException(SqlState.INVALID_FUNCTION_DEFINITION, "duplicate function body specified");
            }
            parseOption();
        }
        if (language == null || body == null) {
            throw new SqlException(
                    SqlState.INVALID_FUNCTION_DEFINITION,
                    language == null ? "no language specified" : "no function body specified");
        }
        return new DdlStatement.CreateFunction(
                name,
                orReplace,
                isProcedure,
                List.copyOf(parameters),
                returnType,
                returnsSet,
                language,
                body,
                hasStandardBody,
                hasReturnBody,
                Objects.requireNonNullElse(volatility, "volatile"),
                Boolean.TRUE.equals(isStrict),
                Boolean.TRUE.equals(isSecurityDefiner),
                searchPath);
    }

    /** Parses the options that follow the name of object. */
    DdlStatement parseAlterRoutine(ObjectName object) {
        boolean hasFunctionOption = false;
        do {
            tokens.rejectAny("ALTER " + object.kind() + " ... ", "depends", "no");
            if (tokens.isAtAny("as", "return", "begin", "language")) {
                throw tokens.createSyntaxError();
            }
            hasFunctionOption |= isAtFunctionOption();
            if (!tokens.accept("reset")) {
                parseOption();
            } else if (tokens.acceptAny("all", "search_path")) {
                changesSearchPath = true;
                searchPath = null;
            } else {
                tokens.expectQualifiedName(); // A routine has no other setting.
            }
        } while (!tokens.accept("restrict") && !tokens.isAtStatementEnd());
        return new DdlStatement.AlterRoutine(
                object, volatility, isStrict, isSecurityDefiner, hasFunctionOption, changesSearchPath, searchPath);
    }

    private boolean isAtFunctionOption() {
        return tokens.isAtAny(
                "strict",
                "called",
                "returns",
                "immutable",
                "stable",
                "volatile",
                "leakproof",
                "cost",
                "rows",
                "parallel");
    }

    List<FunctionParameter> parseParameters() {
        return tokens.parseArgumentList(this::parseParameter);
    }

    private FunctionParameter parseParameter() {
        ParameterMode mode = parseMode(ParameterMode.IN);
        String name = null;
        if (isAtParameterName()) {
            name = tokens.expectIdentifier();
            mode = parseMode(mode);
        }
        TypeName type = parseType();
        SourceExpression defaultValue = tokens.acceptAny("default", "=") ? parser.parseSourceExpression() : null;
        return new FunctionParameter(name, mode, type, defaultValue);
    }

    private boolean isAtParameterName() {
        Token second = tokens.peek(1);
        boolean isMultiwordType = tokens.isAt("double", "precision") || second.is("varying") || second.is("without");
        return !isMultiwordType && (second.isIdentifier() || second.is("in") || second.is("variadic"));
    }

    private ParameterMode parseMode(ParameterMode defaultMode) {
        if (tokens.accept("variadic")) {
            return ParameterMode.VARIADIC;
        }
        if (tokens.accept("inout") || tokens.accept("in", "out")) {
            return ParameterMode.INOUT;
        }
        return tokens.accept("in") ? ParameterMode.IN : tokens.accept("out") ? ParameterMode.OUT : defaultMode;
    }

    private TypeName parseType() {
        boolean hasSchema = tokens.peek(1).is(".") && tokens.peek(3).is(".");
        if (!tokens.peek(1).is(".") || !tokens.peek(hasSchema ? 5 : 3).is("%")) {
            return parser.types.parseTypeName();
        }
        String schemaName = hasSchema ? tokens.expectLabel() : null;
        tokens.accept(".");
        QualifiedName relationName = new QualifiedName(schemaName, tokens.expectLabel());
        tokens.expect(".");
        String columnName = tokens.expectLabel();
        tokens.expect("%", "type");
        return new TypeName(relationName, List.of(), false, columnName);
    }

    private void parseOption() {

        tokens.rejectAny("the function option ", "window", "transform", "support");
        if (tokens.accept("as")) {
            body = tokens.expectString();
        } else if (tokens.accept("return")) {
            hasStandardBody = true;
            hasReturnBody = true;
            body = "SELECT " + parser.parseSourceExpression().text();
            parser.expressions.resetParameterCount(); // $n denotes a parameter of the function, not of this statement.
            language = language == null ? "sql" : language;
        } else if (tokens.accept("begin", "atomic")) {
            hasStandardBody = true;
            body = parseAtomicBody();
            language = language == null ? "sql" : language;
        } else if (tokens.accept("language")) {
            language = Ascii.toLowerCase(tokens.expectLabelOrString());
            if (!language.equals("sql") && !language.equals("plpgsql")) {
                throw tokens.createUnsupportedError("the language " + language);
            }
        } else if (tokens.isAtAny("immutable", "stable", "volatile")) {
            volatility = tokens.next().text();
        } else if (tokens.accept("strict") || tokens.accept("returns", "null", "on", "null", "input")) {
            isStrict = true;
        } else if (tokens.accept("called", "on", "null", "input")) {
            isStrict = false;
        } else if (tokens.accept("security") || tokens.accept("external", "security")) {
            isSecurityDefiner = tokens.expectAny("definer", "invoker").equals("definer");
        } else if (tokens.accept("set")) {
            if (!tokens.accept("search_path") || tokens.isAt("from")) {
                throw tokens.createUnsupportedError("a function setting other than SET search_path TO schemas");
            }
            tokens.expectAny("to", "=");
            changesSearchPath = true;
            searchPath = tokens.accept("default") ? null : tokens.parseList(tokens::expectLabelOrString);
        } else if (tokens.acceptAny("cost", "rows", "parallel")) {
            tokens.expectOptionValue();
        } else {
            tokens.accept("not");
            tokens.expect("leakproof");
        }
    }

    /** Parses the statements of BEGIN ATOMIC and its END, and returns the equivalent body of a SQL function. */
    private String parseAtomicBody() {
        List<String> statements = new ArrayList<>();
        while (!tokens.accept("end")) {
            String prefix = tokens.accept("return") ? "SELECT " : "";
            Token first = tokens.peek();
            while (!tokens.isAtStatementEnd()) {
                tokens.next();
            }
            if (!first.is(";") && tokens.isAt(";")) {
                statements.add(prefix + tokens.getTextFrom(first));
            }
            tokens.expect(";");
        }
        return String.join(";\n", statements);
    }
}
