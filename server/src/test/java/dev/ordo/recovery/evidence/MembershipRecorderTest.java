package dev.ordo.recovery.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.broadcast.entry.Configuration;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class MembershipRecorderTest {
    @Test
    void returnsWhileDiskIsStalledAndWritesInOrderBeforeItCloses() {
        Configuration first =
                new Configuration(1, List.of(new Configuration.Site(1, true, ""), new Configuration.Site(2, true, "")));
        Configuration second = first.removeSite(2);
        CountDownLatch diskRecovery = new CountDownLatch(1);
        List<Configuration> written = new CopyOnWriteArrayList<>();
        try (MembershipRecorder recorder = new MembershipRecorder(
                membership -> {
                    var _ = Uninterruptibles.awaitUninterruptibly(diskRecovery, Duration.ofSeconds(30));
                    written.add(membership);
                },
                Executors.defaultThreadFactory())) {
            recorder.recordMembership(first);
            recorder.recordMembership(second);
            assertThat(written).isEmpty();
            diskRecovery.countDown();
        }
        assertThat(written).containsExactly(first, second);
    }

    @Test
    void writesOnlyWhatTheLogHolds() {
        Configuration first =
                new Configuration(1, List.of(new Configuration.Site(1, true, ""), new Configuration.Site(2, true, "")));
        AtomicBoolean isFirstDurable = new AtomicBoolean();
        List<Configuration> written = new CopyOnWriteArrayList<>();
        try (MembershipRecorder recorder = new MembershipRecorder(written::add, Executors.defaultThreadFactory())) {
            recorder.recordMembership(first, isFirstDurable::get);
            recorder.recordMembership(first.removeSite(2), () -> false);
            assertThat(written).isEmpty();
            isFirstDurable.set(true);
            await().until(() -> !written.isEmpty());
        }
        assertThat(written).containsExactly(first);
    }
}
