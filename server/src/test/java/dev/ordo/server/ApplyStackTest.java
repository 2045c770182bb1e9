package dev.ordo.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutorService;
import org.junit.jupiter.api.Test;

class ApplyStackTest {
    /** A hundred nested calls, each with an expression of 4,000 levels, of which each takes up to five frames. */
    private static final int DEEPEST_REPLAY_FRAME_COUNT = 2_000_000;

    private static int countFrames(int remainingCount) {
        return remainingCount == 0 ? 0 : 1 + countFrames(remainingCount - 1);
    }

    @Test
    void applyThreadHasTheStackForTheDeepestReplay() throws Exception {
        try (ExecutorService applyThread = new SiteThreads(_ -> {}).createApplyThread()) {
            assertThat(applyThread
                            .submit(() -> countFrames(DEEPEST_REPLAY_FRAME_COUNT))
                            .get())
                    .isEqualTo(DEEPEST_REPLAY_FRAME_COUNT);
        }
    }
}
