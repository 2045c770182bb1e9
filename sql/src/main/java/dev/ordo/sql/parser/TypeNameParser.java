package dev.ordo.sql.parser;

import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.List;
import java.util.Set;

/** Parses type names, and maps the SQL standard's spellings to PostgreSQL's internal names. */
final class TypeNameParser {
    private static final Set<String> MULTIWORD_TYPE_STARTS =
            Set.of("double", "character", "char", "varchar", "time", "timestamp", "interval", "numeric", "decimal");
    private static final int FLOAT4_PRECISION_BITS = 24;
    private static final int FLOAT8_PRECISION_BITS = 53;

    private final TokenStream tokens;

    TypeNameParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    /** Returns whether a constant of the form {@code type 'text'} is next. */
    boolean isAtTypedLiteral() {
        Token first = tokens.peek();
        if (!first.isIdentifier()) {
            return false;
        }
        int distance = tokens.peek(1).is(".") && tokens.peek(2).isLabel() ? 3 : 1;
        if (first.kind() == Token.Kind.WORD && MULTIWORD_TYPE_STARTS.contains(first.text())) {
            while (isTypeNameContinuation(tokens.peek(distance)) && distance < 8) {
                distance++;
            }
            Token last = tokens.peek(distance - 1);
            if (last.is("(") || last.is(",")) {
                return false;
            }
        }
        return tokens.peek(distance).kind() == Token.Kind.STRING;
    }

    private static boolean isTypeNameContinuation(Token token) {
        return token.kind() == Token.Kind.INTEGER
                || switch (token.text()) {
                    case "precision", "varying", "with", "without", "time", "zone", "(", ",", ")" ->
                        token.is(token.text());
                    default -> false;
                };
    }

    TypeName parseTypeName() {
        TypeName element = parseElementType();
        boolean isArray = tokens.accept("array");
        while (tokens.accept("[")) {
            if (!tokens.isAt("]")) {
                tokens.expectLong();
            }
            tokens.expect("]");
            isArray = true;
        }
        return new TypeName(element.name(), element.modifiers(), isArray);
    }

    TypeName parseElementType() {
        Token first = tokens.peek();
        QualifiedName name = tokens.expectQualifiedName();
        if (first.kind() != Token.Kind.WORD || name.schema() != null) {
            return new TypeName(name, parseModifiers(), false);
        }
        String internalName = switch (name.name()) {
            case "int", "integer" -> "int4";
            case "smallint" -> "int2";
            case "bigint" -> "int8";
            case "real" -> "float4";
            case "boolean" -> "bool";
            case "dec", "decimal" -> "numeric";
            case "double" -> tokens.accept("precision") ? "float8" : "double";
            case "float" -> parseFloatPrecision();
            case "bit" -> tokens.accept("varying") ? "varbit" : "bit";
            case "char", "character", "nchar" -> tokens.accept("varying") ? "varchar" : "bpchar";
            default -> name.name();
        };
        List<Integer> modifiers = parseModifiers();
        if (((internalName.equals("bpchar") && !name.name().equals("bpchar")) || internalName.equals("bit"))
                && modifiers.isEmpty()
                && tokens.peek().kind() != Token.Kind.STRING) {
            modifiers = List.of(1);
        }
        if (internalName.equals("time") || internalName.equals("timestamp")) {
            if (tokens.accept("with", "time", "zone")) {
                internalName += "tz";
            } else {
                tokens.accept("without", "time", "zone");
            }
        }
        if (internalName.equals("interval") && isAtIntervalField()) {
            throw tokens.createUnsupportedError("an interval type with a field restriction");
        }
        return new TypeName(new QualifiedName(null, internalName, name.position()), modifiers, false);
    }

    boolean isAtIntervalField() {
        return tokens.isAtAny("year", "month", "day", "hour", "minute", "second");
    }

    private String parseFloatPrecision() {
        List<Integer> modifiers = parseModifiers();
        int precision = modifiers.isEmpty() ? FLOAT8_PRECISION_BITS : modifiers.getFirst();
        if (precision < 1 || precision > FLOAT8_PRECISION_BITS) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "precision for type float must be between 1 and 53 bits");
        }
        return precision <= FLOAT4_PRECISION_BITS ? "float4" : "float8";
    }

    List<Integer> parseModifiers() {
        if (!tokens.isAt("(")) {
            return List.of();
        }
        return tokens.parseParenthesizedList(
                () -> Math.clamp(tokens.expectLong(), Integer.MIN_VALUE, Integer.MAX_VALUE));
    }
}
