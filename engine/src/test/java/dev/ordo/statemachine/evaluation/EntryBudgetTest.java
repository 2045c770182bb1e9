package dev.ordo.statemachine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.error.ReplayDeniedException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EntryBudgetTest {
    private static int countGrantedMillis(EntryBudget budget) {
        budget.beginReplay();
        for (int millis = 0; ; millis++) {
            try {
                budget.chargeCost(1_000_000);
            } catch (ReplayDeniedException _) {
                return millis;
            }
        }
    }

    @Test
    void leavesEachReplayItsShareAfterOthersHaveTakenTheReserve() {
        EntryBudget budget = new EntryBudget(4);

        assertThat(IntStream.range(0, 4).map(_ -> countGrantedMillis(budget))).containsExactly(40, 20, 10, 10);
    }
}
