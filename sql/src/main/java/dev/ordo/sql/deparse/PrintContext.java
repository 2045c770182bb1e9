package dev.ordo.sql.deparse;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.ObjectNames;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.type.ValueContext;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The state that the printers of one tree share. */
final class PrintContext {
    final Catalog catalog;
    final List<String> searchPath;
    final ObjectNames names;
    final ValueContext session;
    final boolean isPretty;

    /** The routine whose body is printed, or null. */
    final @Nullable Routine routine;

    final RangeNames ranges;
    final Layout layout = new Layout();
    final ExpressionPrinter expressions = new ExpressionPrinter(this);
    final ConstantPrinter constants = new ConstantPrinter(this);
    final CallPrinter calls = new CallPrinter(this);
    final QueryPrinter queries = new QueryPrinter(this);
    final FromPrinter sources = new FromPrinter(this);

    PrintContext(
            Catalog catalog,
            List<String> searchPath,
            ValueContext session,
            boolean isPretty,
            @Nullable Routine routine) {
        this.catalog = catalog;
        this.searchPath = searchPath;
        this.names = new ObjectNames(catalog, searchPath);
        this.session = session;
        this.isPretty = isPretty;
        this.routine = routine;
        this.ranges = new RangeNames(catalog, routine == null ? null : routine.name());
    }

    static <T> String joinItems(List<T> items, Function<? super T, String> formatter) {
        return items.stream().map(formatter).collect(Collectors.joining(", "));
    }

    /** Returns the SQL keywords that constant is named after. */
    static String formatKeywords(Enum<?> constant) {
        return constant.name().replace('_', ' ');
    }
}
