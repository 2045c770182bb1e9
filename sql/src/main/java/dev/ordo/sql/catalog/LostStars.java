package dev.ordo.sql.catalog;

import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundFromItem;
import dev.ordo.sql.bound.BoundQuery;
import dev.ordo.sql.bound.BoundTrees;
import dev.ordo.sql.bound.OutputColumn;
import dev.ordo.sql.parser.Lexer;
import dev.ordo.sql.parser.Token;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the views in which release 0.3.0 may have stored {@code a.*} of an outer table as column names without {@code a}, so that a
 * column of an inner table takes the place of one of them.
 */
public final class LostStars {
    /** How likely it is that a select list stems from such a star. */
    public enum Evidence {
        NONE,
        /** It repeats the columns of an outer table, but the text is gone, or may well mean an inner table throughout. */
        POSSIBLE,
        /** Its text repeats them without qualifiers, and they denote both outer and inner columns. */
        STRONG
    }

    private final Catalog catalog;

    /** The tokens of the text, in which a qualified name is one token. Empty after the migration. */
    private final List<String> words = new ArrayList<>();

    private LostStars(Catalog catalog, View view) {
        this.catalog = catalog;
        DefinitionText source = view.query().findSource();
        boolean isQualified = false;
        for (Token token : source == null ? List.<Token>of() : Lexer.tokenize(source.text())) {
            words.add(isQualified ? "" : token.text());
            isQualified = token.is(".");
        }
    }

    public static Evidence findEvidence(View view, Catalog catalog) {
        List<BoundQuery.Select> selects = BoundTrees.findAll(view.query().decode(catalog), BoundQuery.Select.class);
        if (selects.size() < 2) {
            return Evidence.NONE;
        }
        LostStars search = new LostStars(catalog, view);
        return selects.stream()
                .flatMap(search::examineSubqueries)
                .max(Comparator.naturalOrder())
                .orElse(Evidence.NONE);
    }

    private Stream<Evidence> examineSubqueries(BoundQuery.Select outer) {
        List<BoundQuery.Select> subqueries = BoundTrees.findAll(outer, BoundQuery.Select.class);
        return outer.from().stream().flatMap(LostStars::listRanges).flatMap(range -> {
            List<String> names = listColumnNames(range);
            List<BoundQuery.Select> ownSelects = BoundTrees.findAll(range, BoundQuery.Select.class);
            return subqueries.stream()
                    .skip(1)
                    .filter(subquery -> !ownSelects.contains(subquery))
                    .map(subquery -> examineColumns(subquery.columns(), range.id(), names));
        });
    }

    private static Stream<BoundFromItem.Range> listRanges(BoundFromItem item) {
        return switch (item) {
            case BoundFromItem.Range range -> Stream.of(range);
            case BoundFromItem.Join join -> Stream.concat(listRanges(join.left()), listRanges(join.right()));
        };
    }

    private List<String> listColumnNames(BoundFromItem.Range range) {
        return switch (range) {
            case BoundFromItem.RelationRange relation ->
                catalog.getObject(relation.relationOid(), Relation.class).columns().stream()
                        .map(Column::name)
                        .toList();
            case BoundFromItem.SiteRange site -> site.columnNames();
            case BoundFromItem.CommonTableRange table -> table.columnNames();
            case BoundFromItem.SubqueryRange subquery -> subquery.columnNames();
            case BoundFromItem.FunctionRange function -> function.columnNames();
            case BoundFromItem.ExpandedView _ -> List.of();
        };
    }

    /** The table with rangeId may have gained columns, so a part of columns need only repeat the first of its names. */
    private Evidence examineColumns(List<OutputColumn> columns, int rangeId, List<String> names) {
        int start = names.isEmpty()
                ? -1
                : columns.stream().map(OutputColumn::name).toList().indexOf(names.getFirst());
        int count = 0;
        int outerCount = 0;
        while (start >= 0
                && count < Math.min(names.size(), columns.size() - start)
                && columns.get(start + count).name().equals(names.get(count))
                && columns.get(start + count).value() instanceof BoundExpression.ColumnReference reference) {
            outerCount += reference.rangeId() == rangeId ? 1 : 0;
            count++;
        }
        if (outerCount == count) {
            return Evidence.NONE;
        }
        if (words.isEmpty()) {
            return outerCount > 0 ? Evidence.POSSIBLE : Evidence.NONE;
        }
        List<String> unqualifiedList = names.stream()
                .limit(count)
                .flatMap(name -> Stream.of(",", name))
                .skip(1)
                .toList();
        if (Collections.indexOfSubList(words, unqualifiedList) < 0) {
            return Evidence.NONE;
        }
        return outerCount > 0 ? Evidence.STRONG : count == names.size() ? Evidence.POSSIBLE : Evidence.NONE;
    }
}
