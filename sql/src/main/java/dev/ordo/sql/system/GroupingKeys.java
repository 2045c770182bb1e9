package dev.ordo.sql.system;

import com.google.common.base.Ascii;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.Query;
import dev.ordo.sql.ast.SelectItem;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.parser.Parser;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the primary keys that a view needs for its GROUP BY. Release 0.1.0 did not store them as dependencies. */
final class GroupingKeys {
    private GroupingKeys() {}

    /** Returns the stored keys, or else each key of a table of view whose columns' names one of its queries groups by. */
    static List<Integer> listKeyOids(Catalog catalog, View view) {
        List<Integer> oids = view.dependencies().stream()
                .map(View.Dependency::oid)
                .distinct()
                .toList();
        List<Integer> storedOids =
                oids.stream().filter(oid -> catalog.findIndex(oid) != null).toList();
        if (!storedOids.isEmpty() || !Ascii.toLowerCase(view.queryText()).contains("group")) {
            return storedOids;
        }
        List<Set<String>> groupings =
                SyntaxTrees.findAll(Parser.parseQuery(view.queryText()), Query.Select.class).stream()
                        .map(GroupingKeys::listGroupedNames)
                        .toList();
        List<Integer> keyOids = new ArrayList<>();
        for (int oid : oids) {
            if (catalog.findObject(oid) instanceof Table table) {
                Index key = table.findPrimaryKey();
                if (key != null
                        && groupings.stream()
                                .anyMatch(names -> key.getColumnIds().stream()
                                        .allMatch(id -> names.contains(
                                                table.getColumn(id).name())))) {
                    keyOids.add(key.oid());
                }
            }
        }
        return keyOids;
    }

    private static Set<String> listGroupedNames(Query.Select select) {
        Set<String> names = new HashSet<>();
        for (Expression key : select.groupBy()) {
            String name = key instanceof Expression.ColumnReference reference ? reference.name() : "";
            names.add(name);
            for (int index = 0; index < select.items().size(); index++) {
                SelectItem item = select.items().get(index);
                if (item.expression() instanceof Expression.ColumnReference reference
                        && (name.equals(item.alias())
                                || (key instanceof Expression.IntegerLiteral position
                                        && position.value() == index + 1L))) {
                    names.add(reference.name());
                }
            }
        }
        return names;
    }
}
