package dev.ordo.storage.platform;

import static dev.ordo.storage.platform.CLibrary.callFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.util.concurrent.ThreadFactory;

/** Sets a thread's priority in Linux's scheduler, which {@link Thread#setPriority} does not. */
public final class ThreadPriority {
    static final int RAISED_NICE_VALUE = -10;
    /** Leaves a thread a tenth of a core that it competes for. */
    private static final int BACKGROUND_NICE_INCREMENT = 10;

    private static final int CALLING_THREAD = 0;
    private static final int PRIO_PROCESS = 0;
    private static final int SCHED_OTHER = 0;
    private static final int SCHED_BATCH = 3;
    private static final int SCHED_RESET_ON_FORK = 0x40000000;

    private ThreadPriority() {}

    /** Raises the calling thread's priority, but not that of threads it starts. Without permission it has no effect. */
    public static void raisePriority() {
        if (trySetPolicy(SCHED_OTHER | SCHED_RESET_ON_FORK)) {
            setNiceValue(CALLING_THREAD, RAISED_NICE_VALUE);
        }
    }

    /** Undoes {@link #raisePriority}: gives the calling thread the priority of the process's first thread. */
    public static void restorePriority() {
        if (trySetPolicy(SCHED_OTHER | SCHED_RESET_ON_FORK)) {
            setNiceValue(
                    CALLING_THREAD, getNiceValue((int) ProcessHandle.current().pid()));
        }
    }

    static int getNiceValue(int threadId) {
        return (int) callFunction(
                "getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT), PRIO_PROCESS, threadId);
    }

    static void setNiceValue(int threadId, int niceValue) {
        callFunction(
                "setpriority",
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                PRIO_PROCESS,
                threadId,
                niceValue);
    }

    /** Returns a factory of daemon threads that, like the threads they start, yield their core to requests. */
    public static ThreadFactory createBackgroundFactory(String name) {
        return createLoweredFactory(name, BACKGROUND_NICE_INCREMENT);
    }

    public static ThreadFactory createLoweredFactory(String name, int niceIncrement) {
        return task -> Thread.ofPlatform().name(name).daemon().unstarted(() -> {
            lowerPriority(niceIncrement);
            task.run();
        });
    }

    /** Adds to the nice value of the calling thread and those it starts, for good, and stops their wake-ups from preempting. */
    public static void lowerPriority(int niceIncrement) {
        if (trySetPolicy(SCHED_BATCH)) {
            callFunction("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT), niceIncrement);
        }
    }

    private static boolean trySetPolicy(int policy) {
        if (!System.getProperty("os.name").equals("Linux")) {
            return false;
        }
        try (Arena arena = Arena.ofConfined()) {
            return callFunction(
                            "sched_setscheduler",
                            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS),
                            CALLING_THREAD,
                            policy,
                            arena.allocateFrom(JAVA_INT, 0))
                    .equals(0);
        }
    }
}
