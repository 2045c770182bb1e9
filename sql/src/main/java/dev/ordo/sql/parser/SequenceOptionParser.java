package dev.ordo.sql.parser;

import dev.ordo.sql.ast.SequenceOption;
import java.util.ArrayList;
import java.util.List;

/** Parses the options of sequences and identity columns. */
final class SequenceOptionParser {
    private final Parser parser;
    private final TokenStream tokens;

    SequenceOptionParser(Parser parser) {
        this.parser = parser;
        this.tokens = parser.tokens;
    }

    List<SequenceOption> parseOptions() {
        List<SequenceOption> options = new ArrayList<>();
        while (!tokens.isAtStatementEnd() && !tokens.isAt(")")) {
            options.add(parseOption());
        }
        return List.copyOf(options);
    }

    SequenceOption parseOption() {
        tokens.reject("set", "logged");
        tokens.reject("set", "unlogged");
        if (tokens.accept("no")) {
            return switch (tokens.expectAny("minvalue", "maxvalue", "cycle")) {
                case "minvalue" -> new SequenceOption.MinValue(null);
                case "maxvalue" -> new SequenceOption.MaxValue(null);
                default -> new SequenceOption.Cycle(false);
            };
        }
        if (tokens.accept("owned", "by")) {
            return new SequenceOption.OwnedBy(
                    tokens.accept("none") ? null : new ObjectCommandParser(parser).parseColumnName());
        }
        if (tokens.accept("sequence", "name")) {
            return new SequenceOption.Name(tokens.expectQualifiedName());
        }
        return switch (tokens.expectAny(
                "as", "increment", "minvalue", "maxvalue", "start", "restart", "cache", "cycle")) {
            case "as" -> new SequenceOption.DataType(parser.types.parseTypeName());
            case "increment" -> new SequenceOption.Increment(parseValueAfter("by"));
            case "minvalue" -> new SequenceOption.MinValue(tokens.expectLong());
            case "maxvalue" -> new SequenceOption.MaxValue(tokens.expectLong());
            case "start" -> new SequenceOption.Start(parseValueAfter("with"));
            case "restart" ->
                tokens.isAtAny("with", "-", "+") || tokens.peek().kind() == Token.Kind.INTEGER
                        ? new SequenceOption.Restart(parseValueAfter("with"))
                        : new SequenceOption.Restart(null);
            case "cache" -> new SequenceOption.Cache(tokens.expectLong());
            default -> new SequenceOption.Cycle(true);
        };
    }

    private long parseValueAfter(String optionalKeyword) {
        tokens.accept(optionalKeyword);
        return tokens.expectLong();
    }
}
