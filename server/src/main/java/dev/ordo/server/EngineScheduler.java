package dev.ordo.server;

import dev.ordo.coordinator.Scheduler;
import dev.ordo.storage.platform.ThreadPriority;

/** Runs the engine's batches on the protocol thread, which sends them, and its other tasks on the timer thread. */
record EngineScheduler(SystemScheduler timer, ProtocolThread protocolThread) implements Scheduler {
    EngineScheduler {
        // The timer renews the lease, and completes commits while the apply thread is busy.
        timer.schedule(ThreadPriority::raisePriority, 0);
    }

    @Override
    public long getNanoTime() {
        return timer.getNanoTime();
    }

    @Override
    public long getWallClockMicros() {
        return timer.getWallClockMicros();
    }

    @Override
    public void schedule(Runnable task, long delayNanos) {
        timer.schedule(task, delayNanos);
    }

    @Override
    public boolean isInTask() {
        return timer.isInTask();
    }

    @Override
    public void dispatch(Runnable task, boolean isCallerIdle) {
        timer.dispatch(task, isCallerIdle);
    }

    @Override
    public void scheduleBatch(Runnable task, long previousNanos, long intervalNanos) {
        protocolThread.scheduleBatch(task, previousNanos, intervalNanos);
    }
}
