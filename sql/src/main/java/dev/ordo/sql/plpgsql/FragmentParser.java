package dev.ordo.sql.plpgsql;

import static java.util.Objects.requireNonNull;

import dev.ordo.sql.ast.ParsedStatement;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.SubscriptAssignments;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.Token;
import dev.ordo.sql.parser.TokenStream;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the parts of PL/pgSQL statements: embedded SQL, assignment targets and types. */
final class FragmentParser {
    final Compilation compilation;
    final TokenStream tokens;

    FragmentParser(Compilation compilation, String text) {
        this.compilation = compilation;
        this.tokens = new TokenStream(text);
    }

    /** Consumes the tokens before the first of terminators that is outside parentheses and CASE, and returns their text. */
    String readText(String... terminators) {
        Token first = tokens.peek();
        int mark = tokens.getMark();
        int depth = 0;
        while (depth > 0 || !(tokens.isAtAny(terminators) || tokens.isAt(";"))) {
            if (tokens.peek().kind() == Token.Kind.END) {
                throw tokens.createSyntaxError();
            }
            depth += tokens.isAtAny("(", "[", "case") ? 1 : tokens.isAtAny(")", "]", "end") ? -1 : 0;
            if (tokens.next().is(".")
                    || (tokens.getTokensFrom(mark).getLast().is("as")
                            && tokens.peek().isLabel())) {
                // A name follows, which may look like a keyword.
                tokens.next();
            }
        }
        return tokens.getMark() == mark ? "" : tokens.getTextFrom(first);
    }

    EmbeddedSql parseExpression(String... terminators) {
        String text = readText(terminators);
        if (text.isEmpty()) {
            throw tokens.createSyntaxError("missing expression");
        }
        return embed("SELECT " + text);
    }

    EmbeddedSql embed(String text) {
        ParsedStatement parsed = Parser.parseStatement(text);
        return compilation.embed(parsed.statement(), parsed.text());
    }

    /** Returns whether a variable is next. */
    boolean isAtVariable() {
        Token token = tokens.peek();
        return token.kind() == Token.Kind.PARAMETER
                || (token.isLabel()
                        && (Variable.find(compilation.lastVariable, null, token.text()) != null
                                || (tokens.peek(1).is(".")
                                        && Variable.find(
                                                        compilation.lastVariable,
                                                        token.text(),
                                                        tokens.peek(2).text())
                                                != null)));
    }

    Variable parseVariable() {
        Token token = tokens.peek();
        Variable variable = compilation.lastVariable;
        if (token.kind() == Token.Kind.PARAMETER) {
            while (variable != null && !token.text().equals(Integer.toString(variable.index() + 1))) {
                variable = variable.previous();
            }
        } else {
            Variable qualified = tokens.peek(1).is(".")
                    ? Variable.find(variable, token.text(), tokens.peek(2).text())
                    : null;
            if (qualified != null) {
                tokens.next();
                tokens.next();
            }
            variable = qualified != null ? qualified : Variable.find(variable, null, token.text());
        }
        if (variable == null) {
            throw tokens.createSyntaxError("\"" + token.text() + "\" is not a known variable");
        }
        tokens.next();
        return variable;
    }

    Target parseTarget() {
        Variable variable = parseVariable();
        variable.checkAssignable();
        if (tokens.isAt("[") && !variable.type().isArray() && variable.type().kind() != TypeKind.JSONB) {
            throw tokens.createUnsupportedError("assigning to a subscript of type " + variable.type());
        }
        List<EmbeddedSql> subscripts = new ArrayList<>();
        while (tokens.accept("[")) {
            subscripts.add(parseExpression("]"));
            tokens.expect("]");
        }
        SubscriptAssignments.checkSubscriptCount(variable.type(), subscripts.size());
        String fieldName =
                variable.type().kind() == TypeKind.RECORD && tokens.accept(".") ? tokens.expectLabel() : null;
        if (tokens.isAt("[")) {
            throw tokens.createUnsupportedError("assigning to a subscript of a record's field");
        }
        return new Target(variable, fieldName, subscripts);
    }

    /** Parses a type name, {@code name%TYPE} or {@code relation%ROWTYPE}. */
    SqlType parseType() {
        int mark = tokens.getMark();
        List<String> parts = new ArrayList<>();
        do {
            parts.add(tokens.expectLabel());
        } while (tokens.accept("."));
        if (tokens.accept("%", "rowtype")) {
            return compilation.createRowType(getRelation(parts));
        }
        if (tokens.accept("%", "type")) {
            String name = parts.removeLast();
            Variable variable = parts.isEmpty() ? Variable.find(compilation.lastVariable, null, name) : null;
            Column column = parts.isEmpty() ? null : findColumn(getRelation(parts), name);
            if (variable == null && column == null) {
                throw new SqlException(
                        SqlState.UNDEFINED_COLUMN, "\"" + name + "\" in %TYPE is neither a variable nor a column");
            }
            return variable != null ? variable.type() : requireNonNull(column).type();
        }
        tokens.rewind(mark);
        TypeName typeName = new Parser(tokens).parseTypeName();
        Relation relation = compilation.catalog.findRowType(typeName, compilation.searchPath);
        return relation != null
                ? compilation.createRowType(relation)
                : compilation.catalog.getType(typeName, compilation.searchPath);
    }

    private @Nullable Column findColumn(Relation relation, String name) {
        compilation.addUsedObject(relation.oid());
        return relation.findColumn(name);
    }

    private Relation getRelation(List<String> parts) {
        return compilation.catalog.getRelation(
                new QualifiedName(parts.size() > 1 ? parts.get(parts.size() - 2) : null, parts.getLast()),
                compilation.searchPath);
    }
}
