package dev.ordo.bulk;

import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/**
 * How a site keeps its builds from delaying other work.
 *
 * @param threads creates the threads of a pass
 * @param pause is called often by those threads, and may wait
 * @param cleaner deletes the files of builds that have ended
 */
public record BuildPacer(ThreadFactory threads, Runnable pause, Executor cleaner) {
    /** For a state machine without clients. */
    public static final BuildPacer NONE =
            new BuildPacer(Thread.ofPlatform().name("ordo-build").daemon().factory(), () -> {}, Runnable::run);
}
