package dev.ordo.session.output;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The reason why an operation of a {@link dev.ordo.session.ClientSession} is incomplete. */
public sealed interface Suspension {
    Suspension WORKER = new Worker();
    Suspension OUTPUT = new Output();
    Suspension INPUT = new Input();

    /** The operation reads from disk or runs long: resume it on a thread that may block. */
    record Worker() implements Suspension {}

    /** The output buffer is full: resume the operation when the connection can accept more. */
    record Output() implements Suspension {}

    /** COPY FROM STDIN needs more data: pass the next messages to the session, which resumes by itself. */
    record Input() implements Suspension {}

    /** Resume the operation when {@code future} has completed, normally or not. */
    record Completion(CompletableFuture<?> future) implements Suspension {}

    /** Returns the delay before a step that was refused with 53000 is repeated. */
    static Suspension createOverloadDelay() {
        return new Completion(new CompletableFuture<>().completeOnTimeout(true, 100, TimeUnit.MILLISECONDS));
    }
}
