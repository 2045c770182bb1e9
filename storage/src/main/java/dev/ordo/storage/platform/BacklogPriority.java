package dev.ordo.storage.platform;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadFactory;

/**
 * Raises the priority of background threads while they have a backlog, if the process has permission. Their backlog makes every read
 * and update costlier, so on a busy machine they would never catch up. Thread-safe. See journal/decisions/cost-of-applying.md.
 */
public final class BacklogPriority {
    private final Map<Integer, Integer> niceValuesByThreadId = new HashMap<>();
    private boolean hasBacklog;

    private Runnable wrapTask(Runnable task) {
        if (Linker.nativeLinker().defaultLookup().find("gettid").isEmpty()) {
            return task;
        }
        return () -> {
            int threadId = (int) CLibrary.callFunction("gettid", FunctionDescriptor.of(JAVA_INT));
            addThread(threadId);
            try {
                task.run();
            } finally {
                removeThread(threadId);
            }
        };
    }

    /** Returns a factory of daemon threads that are lowered by niceIncrement, and follow {@link #setHasBacklog}. */
    public ThreadFactory createFactory(String name, int niceIncrement) {
        ThreadFactory factory = ThreadPriority.createLoweredFactory(name, niceIncrement);
        return task -> factory.newThread(wrapTask(task));
    }

    public synchronized void setHasBacklog(boolean hasBacklog) {
        if (hasBacklog != this.hasBacklog) {
            this.hasBacklog = hasBacklog;
            niceValuesByThreadId.forEach((threadId, niceValue) ->
                    ThreadPriority.setNiceValue(threadId, hasBacklog ? ThreadPriority.RAISED_NICE_VALUE : niceValue));
        }
    }

    private synchronized void addThread(int threadId) {
        niceValuesByThreadId.put(threadId, ThreadPriority.getNiceValue(threadId));
        if (hasBacklog) {
            ThreadPriority.setNiceValue(threadId, ThreadPriority.RAISED_NICE_VALUE);
        }
    }

    private synchronized void removeThread(int threadId) {
        niceValuesByThreadId.remove(threadId);
    }
}
