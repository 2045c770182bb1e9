package dev.ordo.sql.parser;

import com.google.common.base.Ascii;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.PolicyCommand;
import dev.ordo.sql.ast.QualifiedName;
import java.util.List;

/** Parses CREATE POLICY, ALTER POLICY and DROP POLICY. */
final class PolicyParser {
    private final Parser parser;
    private final TokenStream tokens;

    PolicyParser(Parser parser) {
        this.parser = parser;
        this.tokens = parser.tokens;
    }

    /** Parses what follows {@code verb POLICY}. */
    DdlStatement parseCommand(String verb) {
        boolean ifExists = verb.equals("DROP") && tokens.accept("if", "exists");
        String name = tokens.expectIdentifier();
        tokens.expect("on");
        QualifiedName table = tokens.expectQualifiedName();
        PolicyCommand.Action action = switch (verb) {
            case "CREATE" -> parseCreate();
            case "ALTER" ->
                tokens.accept("rename", "to") ? new PolicyCommand.Rename(tokens.expectIdentifier()) : parseClauses();
            default -> {
                tokens.acceptAny("cascade", "restrict");
                yield new PolicyCommand.Drop(ifExists);
            }
        };
        return new DdlStatement.ChangePolicy(verb, new PolicyCommand(name, table, action));
    }

    private PolicyCommand.Create parseCreate() {
        boolean isPermissive = !tokens.accept("as")
                || tokens.expectAny("permissive", "restrictive").equals("permissive");
        String operation =
                tokens.accept("for") ? tokens.expectAny("all", "select", "insert", "update", "delete") : "all";
        return new PolicyCommand.Create(
                isPermissive, PolicyCommand.Operation.valueOf(Ascii.toUpperCase(operation)), parseClauses());
    }

    private PolicyCommand.Alter parseClauses() {
        TableElementParser elements = new TableElementParser(parser);
        return new PolicyCommand.Alter(
                tokens.accept("to") ? tokens.parseList(() -> AccessControlParser.parseRoleName(tokens)) : List.of(),
                tokens.accept("using") ? elements.parseParenthesizedExpression() : null,
                tokens.accept("with", "check") ? elements.parseParenthesizedExpression() : null);
    }
}
