package dev.ordo.release.api;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The SQL engine of the previous release. Thread-safe. Exceptions of the host's objects pass through it, unless they are SQL errors. */
public interface ReleaseEngine {
    /** The adapter's entry point. */
    interface Factory {
        /**
         * Creates an engine with its own caches.
         *
         * @param hasSiteObjects whether statements can name the functions and relations of a site
         * @param describeHostError returns the fields of a SQL error of the host, and null for any other exception
         */
        ReleaseEngine createEngine(
                boolean hasSiteObjects, Function<RuntimeException, @Nullable PortableError> describeHostError);
    }

    /** Returns the fields of failure, or null unless it is a SQL error of this engine. */
    @Nullable
    PortableError describeError(RuntimeException failure);

    /** Starts an entry with messageCount messages, which share one budget. */
    EntryEvaluation beginEntry(int messageCount);

    /** Throws a SQL error unless text is a statement of this engine's grammar. */
    void checkSyntax(String text);

    ReleasePlan planStatement(
            String text, List<PortableType> parameterTypes, HostTransaction transaction, HostContext context);

    /** Opens the inserter of a COPY, for all columns if columnNames is empty. */
    ReleaseInserter openInserter(
            @Nullable String schemaName,
            String tableName,
            List<String> columnNames,
            HostTransaction transaction,
            HostContext context);
}
