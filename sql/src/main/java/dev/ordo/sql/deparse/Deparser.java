package dev.ordo.sql.deparse;

import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundStatement;
import dev.ordo.sql.bound.InvalidDefinition;
import dev.ordo.sql.bound.StandardBody;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.StoredTree;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.sql.type.ValueContext;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints stored trees for one search path. Analyzing the result under that path gives a tree with the same meaning. */
public final class Deparser {
    /** UTC and the default styles. */
    public static final ValueContext DEFAULT_SESSION = new ValueContext() {
        @Override
        public SqlTimeZone getTimeZone() {
            return SqlTimeZone.UTC;
        }

        @Override
        public long getTransactionTimestamp() {
            throw new IllegalStateException("printing a value needs no transaction");
        }
    };

    private final Catalog catalog;
    private final List<String> searchPath;
    private final ValueContext session;
    private final boolean isPretty;

    /**
     * @param session supplies the time zone and the interval style of constants
     * @param isPretty whether to omit the parentheses that precedence makes unnecessary
     */
    public Deparser(Catalog catalog, List<String> searchPath, ValueContext session, boolean isPretty) {
        this.catalog = catalog;
        this.searchPath = searchPath;
        this.session = session;
        this.isPretty = isPretty;
    }

    /** Prints an expression in the definition of table, or the default of a parameter if table is null. */
    public String formatExpression(@Nullable Table table, StoredTree expression) {
        return format(expression, (context, tree) -> {
            if (table != null) {
                context.ranges.declareTable(table);
            }
            return context.expressions.formatAssigned((BoundExpression) tree);
        });
    }

    /** Prints a constant without a cast. */
    public String formatLiteral(StoredTree constant) {
        return format(
                constant,
                (context, tree) -> new ConstantPrinter(context).formatLiteral((BoundExpression.Constant) tree));
    }

    /** Prints an index key, which needs parentheses unless it has the syntax of a call. */
    public String formatIndexKey(Table table, StoredTree expression) {
        String text = formatExpression(table, expression);
        return CallPrinter.hasCallSyntax(expression.decode(catalog)) ? text : "(" + text + ")";
    }

    /** Prints the query of view, with the view's column names. */
    public String formatView(View view) {
        List<String> columnNames = view.columns().stream().map(Column::name).toList();
        return format(view.query(), (context, tree) -> context.queries.formatViewQuery((BoundQuery) tree, columnNames));
    }

    public String formatStatement(BoundStatement statement) {
        return Layout.finish(createContext(null).queries.formatStatement(statement));
    }

    /** Prints the RETURN or BEGIN ATOMIC body of routine. */
    public String formatBody(Routine routine, StandardBody body) {
        PrintContext context = createContext(routine);
        if (body.isReturn()
                && body.statements().getFirst() instanceof BoundQuery query
                && query.body() instanceof BoundQuery.Select select
                && select.columns().size() == 1) {
            return Layout.finish("RETURN "
                    + context.expressions.formatListItem(
                            select.columns().getFirst().value()));
        }
        return Layout.finish(body.statements().stream()
                .map(statement -> context.layout.indentBy(1, () -> context.queries.formatStatement(statement)) + ";\n")
                .collect(Collectors.joining("", "BEGIN ATOMIC\n", "END")));
    }

    /** Prints the order of a sort key or an index key, unless it is the default. */
    public static String formatDirection(boolean isDescending, boolean isNullsFirst) {
        return (isDescending ? " DESC" : "")
                + (isNullsFirst == isDescending ? "" : isNullsFirst ? " NULLS FIRST" : " NULLS LAST");
    }

    private String format(StoredTree stored, BiFunction<PrintContext, Object, String> printer) {
        Object tree = stored.decode(catalog);
        return tree instanceof InvalidDefinition invalid
                ? invalid.text()
                : Layout.finish(printer.apply(createContext(null), tree));
    }

    private PrintContext createContext(@Nullable Routine routine) {
        return new PrintContext(catalog, searchPath, session, isPretty, routine);
    }
}
