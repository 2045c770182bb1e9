package dev.ordo.sql.parser;

import com.google.common.base.Ascii;
import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.ast.DdlStatement.TriggerEvent;
import dev.ordo.sql.ast.DdlStatement.TriggerTiming;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SourceExpression;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Parses what follows CREATE TRIGGER. */
final class TriggerParser {
    private final Parser parser;
    private final TokenStream tokens;

    TriggerParser(Parser parser) {
        this.parser = parser;
        this.tokens = parser.tokens;
    }

    DdlStatement parseCreateTrigger(boolean orReplace) {
        String name = tokens.expectIdentifier();
        tokens.reject("instead", "of");
        TriggerTiming timing = TriggerTiming.valueOf(Ascii.toUpperCase(tokens.expectAny("before", "after")));
        Set<TriggerEvent> events = EnumSet.noneOf(TriggerEvent.class);
        List<String> columns = List.of();
        do {
            TriggerEvent event =
                    TriggerEvent.valueOf(Ascii.toUpperCase(tokens.expectAny("insert", "update", "delete", "truncate")));
            if (!events.add(event)) {
                throw tokens.createSyntaxError("duplicate trigger events specified");
            }
            if (event == TriggerEvent.UPDATE && tokens.accept("of")) {
                columns = tokens.parseList(tokens::expectIdentifier);
            }
        } while (tokens.accept("or"));
        tokens.expect("on");
        QualifiedName table = tokens.expectQualifiedName();
        tokens.rejectAny("CREATE TRIGGER ... ", "referencing");
        boolean isForEachRow = (tokens.accept("for", "each") || tokens.accept("for"))
                && tokens.expectAny("row", "statement").equals("row");
        SourceExpression condition =
                tokens.accept("when") ? new TableElementParser(parser).parseParenthesizedExpression() : null;
        tokens.expect("execute");
        tokens.expectAny("function", "procedure");
        return new DdlStatement.CreateTrigger(
                name,
                orReplace,
                table,
                timing,
                List.copyOf(events),
                columns,
                isForEachRow,
                condition,
                tokens.expectQualifiedName(),
                tokens.parseArgumentList(tokens::expectOptionValue));
    }
}
