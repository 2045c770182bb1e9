package dev.ordo.sql.textbinder;

import dev.ordo.sql.ast.LockingSources;
import dev.ordo.sql.ast.Query;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;

/** The tables whose rows a locking clause reaches through views and subqueries. It does not reach those of WITH queries. */
final class LockableRows {
    private final IdentityHashMap<LogicalPlan, List<LogicalPlan.TableRows>> tablesByQuery = new IdentityHashMap<>();
    private final IdentityHashMap<List<NamedValue>, List<LogicalPlan.TableRows>> tablesByColumns =
            new IdentityHashMap<>();

    /** The key slots of all tables, which sorts must keep. */
    final BitSet keySlots = new BitSet();

    final LockingSources sources;

    LockableRows(Query query) {
        this.sources = new LockingSources(query);
    }

    /**
     * Notes that result has the rows of variables, as far as it keeps their keys. A row that query has checked for a join is not checked
     * again for each of its partners.
     */
    void addQuery(Query query, LogicalPlan result, List<Scope.RangeVariable> variables) {
        tablesByQuery.put(
                result,
                variables.stream()
                        .filter(variable ->
                                sources.isEvaluatedOnce(query) || !sources.skipsChangedRows(query, variable.name()))
                        .flatMap(variable -> listTables(variable).stream())
                        .filter(table -> result.outputs.get(table.getKeySlot()))
                        .toList());
    }

    void addDerivedVariable(Scope.RangeVariable variable, LogicalPlan query) {
        tablesByColumns.put(variable.columns(), tablesByQuery.getOrDefault(query, List.of()));
    }

    List<LogicalPlan.TableRows> listTables(Scope.RangeVariable variable) {
        if (variable.isNullable()) {
            return List.of();
        }
        return variable.table() != null
                ? List.of(variable.table())
                : tablesByColumns.getOrDefault(variable.columns(), List.of());
    }
}
