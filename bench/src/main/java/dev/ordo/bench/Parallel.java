package dev.ordo.bench;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;

/** Runs database tasks concurrently. */
public final class Parallel {
    private Parallel() {}

    /** Returns the results in the order of {@code tasks}, or throws the first task's failure once all have ended. */
    public static <T> List<T> callAll(int threadCount, List<? extends Callable<T>> tasks)
            throws SQLException, InterruptedException {
        try (var executor = Executors.newFixedThreadPool(threadCount)) {
            var results = new ArrayList<T>();
            for (var future : executor.invokeAll(tasks)) {
                results.add(future.get());
            }
            return results;
        } catch (ExecutionException exception) {
            throw new SQLException(exception.getCause());
        }
    }
}
