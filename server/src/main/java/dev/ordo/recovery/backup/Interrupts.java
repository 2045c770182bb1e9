package dev.ordo.recovery.backup;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;

/** {@link Thread#interrupt} closes the target's file channel on the caller's thread, and so waits for a system call that hangs. */
final class Interrupts {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private Interrupts() {}

    /** Returns once target has got the interrupt, whether or not its system call returns. */
    static void interruptWithoutBlocking(Thread target) {
        Thread interrupter =
                Thread.ofPlatform().name("ordo-backup-interrupt").daemon().start(target::interrupt);
        while (interrupter.isAlive() && !target.isInterrupted()) {
            Uninterruptibles.joinUninterruptibly(interrupter, POLL_INTERVAL);
        }
    }
}
