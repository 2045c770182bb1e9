package dev.ordo.coordinator.contention;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HotRowsTest {
    @Test
    void recentRowsOmitARowThatHasGoneIdle() {
        HotRows rows = new HotRows();
        rows.countReplay(new byte[] {1});
        rows.countReplay(new byte[] {1});
        rows.tick(TimeUnit.SECONDS.toNanos(2));
        rows.countEarlyAbort(new byte[] {2});
        rows.tick(TimeUnit.SECONDS.toNanos(4));

        assertThat(rows.getRecentRows()).extracting(row -> (int) row.key()[0]).containsExactly(2);
        assertThat(rows.listActivities())
                .extracting(activity -> (int) activity.total().key()[0])
                .containsExactly(2, 1);
    }
}
