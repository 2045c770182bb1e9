package dev.ordo.statemachine.build;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.error.SqlException;
import org.junit.jupiter.api.Test;

class RowLimitsTest {
    private final Object[] row = {"x".repeat(1000), "y".repeat(1000)};

    @Test
    void siteDoesNotAbortARowOfVersion5ThatALargerHeapHolds() {
        assertThatCode(() -> RowLimits.ofVersion5(9000, 9000, 9000).checkRowSize(row))
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> RowLimits.ofVersion5(9000, 3000, 9000).checkRowSize(row))
                .isInstanceOf(RowLimits.HeapShortageException.class);
    }

    @Test
    void siteLeavesARowThatExceedsItsHeapOnlyToALargerHeap() {
        assertThatThrownBy(() -> RowLimits.ofVersion6(4000).checkHeap(1000, 3999))
                .isInstanceOf(BuildMemoryException.class);
        assertThatCode(() -> RowLimits.ofVersion6(4000).checkHeap(1000, 4000)).doesNotThrowAnyException();
        assertThatCode(() -> RowLimits.ofVersion6(3999).checkHeap(1000, 3000)).doesNotThrowAnyException();
    }

    @Test
    void refusalOfARowOfVersion5DoesNotDependOnTheLocalHeap() {
        for (long localHeapBytes : new long[] {1000, 3000, 9000}) {
            assertThatThrownBy(() ->
                            RowLimits.ofVersion5(3000, localHeapBytes, 3000).checkRowSize(row))
                    .isInstanceOf(SqlException.class);
        }
    }
}
