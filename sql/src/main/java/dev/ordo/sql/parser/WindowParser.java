package dev.ordo.sql.parser;

import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.SortKey;
import dev.ordo.sql.ast.WindowSpecification;
import dev.ordo.sql.ast.WindowSpecification.BoundKind;
import dev.ordo.sql.ast.WindowSpecification.Frame;
import dev.ordo.sql.ast.WindowSpecification.FrameBound;
import dev.ordo.sql.ast.WindowSpecification.FrameMode;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.List;
import java.util.Locale;

/** Parses window specifications. */
final class WindowParser {
    private final Parser parser;
    private final TokenStream tokens;

    WindowParser(Parser parser) {
        this.parser = parser;
        this.tokens = parser.tokens;
    }

    /** Parses what follows OVER. */
    WindowSpecification parseOver() {
        return tokens.isAt("(")
                ? parseSpecification()
                : new WindowSpecification(tokens.expectIdentifier(), List.of(), List.of(), null);
    }

    WindowSpecification parseSpecification() {
        tokens.expect("(");
        String baseName = tokens.isAt("partition") || isAtFrame() ? null : tokens.acceptIdentifier();
        List<Expression> partitionBy =
                tokens.accept("partition", "by") ? parser.expressions.parseExpressionList() : List.of();
        List<SortKey> orderBy = parser.queries.parseOrderBy();
        Frame frame = isAtFrame() ? parseFrame() : null;
        tokens.expect(")");
        return new WindowSpecification(baseName, partitionBy, orderBy, frame);
    }

    private boolean isAtFrame() {
        return tokens.isAtAny("rows", "range", "groups");
    }

    private Frame parseFrame() {
        FrameMode mode = FrameMode.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
        boolean hasEnd = tokens.accept("between");
        FrameBound start = parseBound();
        FrameBound end = new FrameBound(BoundKind.CURRENT_ROW, null);
        if (hasEnd) {
            tokens.expect("and");
            end = parseBound();
        }
        if (start.kind() == BoundKind.UNBOUNDED_FOLLOWING
                || end.kind() == BoundKind.UNBOUNDED_PRECEDING
                || start.kind().compareTo(end.kind()) > 0) {
            throw new SqlException(
                    SqlState.WINDOWING_ERROR,
                    "invalid window frame: start=%s, end=%s".formatted(start.kind(), end.kind()));
        }
        if (!tokens.accept("exclude", "no", "others")) {
            tokens.rejectAny("the window frame clause ", "exclude");
        }
        return new Frame(mode, start, end);
    }

    private FrameBound parseBound() {
        if (tokens.accept("current", "row")) {
            return new FrameBound(BoundKind.CURRENT_ROW, null);
        }
        Expression offset = tokens.accept("unbounded") ? null : parser.expressions.parseArithmetic();
        if (tokens.expectAny("preceding", "following").equals("preceding")) {
            return new FrameBound(offset == null ? BoundKind.UNBOUNDED_PRECEDING : BoundKind.PRECEDING, offset);
        }
        return new FrameBound(offset == null ? BoundKind.UNBOUNDED_FOLLOWING : BoundKind.FOLLOWING, offset);
    }
}
