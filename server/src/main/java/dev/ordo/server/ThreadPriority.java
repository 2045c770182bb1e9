package dev.ordo.server;

import static dev.ordo.storage.CLibrary.callFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;

/** Sets a thread's priority in Linux's scheduler, which {@link Thread#setPriority} does not. */
final class ThreadPriority {
    private static final int RAISED_NICE_VALUE = -10;
    private static final int CALLING_THREAD = 0;
    private static final int PRIO_PROCESS = 0;
    private static final int SCHED_OTHER = 0;
    private static final int SCHED_RESET_ON_FORK = 0x40000000;

    private ThreadPriority() {}

    /** Raises the calling thread's priority, but not that of threads it starts. Without permission it has no effect. */
    static void raisePriority() {
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            Object status = callFunction(
                    "sched_setscheduler",
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS),
                    CALLING_THREAD,
                    SCHED_OTHER | SCHED_RESET_ON_FORK,
                    arena.allocateFrom(JAVA_INT, 0));
            if (status.equals(0)) {
                callFunction(
                        "setpriority",
                        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                        PRIO_PROCESS,
                        CALLING_THREAD,
                        RAISED_NICE_VALUE);
            }
        }
    }
}
