package dev.ordo.sql.textbinder;

import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.Operator;
import dev.ordo.sql.executor.table.IndexVerifier;
import dev.ordo.sql.planner.Environment;
import java.util.LinkedHashSet;
import java.util.Set;

/** The indexes that one plan may use only because {@link IndexVerifier} has found them correct. */
public final class VerifiedIndexes {
    private final Environment environment;
    private final Execution execution;
    private final Set<TableIndex> admittedIndexes = new LinkedHashSet<>();

    VerifiedIndexes(Environment environment, Execution execution) {
        this.environment = environment;
        this.execution = execution;
    }

    /** Returns whether the plan may use index. Only with mayScan is an index verified now. */
    public boolean tryAdmit(Table table, Index index, boolean mayScan) {
        IndexVerifier verifier = environment.getIndexVerifier();
        boolean isCorrect = verifier.isVerified(index)
                || (mayScan && verifier.tryVerify(environment.getWriter(table), index, execution));
        if (isCorrect) {
            admittedIndexes.add(new TableIndex(table, index));
        }
        return isCorrect;
    }

    Operator addSnapshotChecks(Operator root) {
        Operator checked = root;
        for (TableIndex admitted : admittedIndexes) {
            checked = new IndexVerifier.SnapshotCheck(
                    checked, environment.getIndexVerifier(), environment.getWriter(admitted.table()), admitted.index());
        }
        return checked;
    }
}
