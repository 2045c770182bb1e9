package dev.ordo.transaction.record;

import dev.ordo.sql.ExecutionContext;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Evaluates SQL expressions outside any statement, as the preparation of a commit does. */
public interface DetachedContexts {
    /** Runs work with the privileges and settings of the transaction's client. The context is invalid afterwards. */
    <T extends @Nullable Object> T runAsClient(Function<ExecutionContext, T> work);

    /** The same without the privileges or settings of any client. */
    <T extends @Nullable Object> T runAsSystem(Function<ExecutionContext, T> work);
}
