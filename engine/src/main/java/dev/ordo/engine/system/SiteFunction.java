package dev.ordo.engine.system;

import dev.ordo.sql.SiteObjects;
import dev.ordo.transaction.client.ClientContext;
import org.jspecify.annotations.Nullable;

/** A SQL function that the site implements, such as an administrative command. It is never replayed. */
public record SiteFunction(SiteObjects.Function signature, Body body) {
    /** The implementation. It runs on a worker thread and may block. */
    @FunctionalInterface
    public interface Body {
        /** Returns the result for arguments, none of which is null. */
        @Nullable
        Object call(Object[] arguments, ClientContext client);
    }
}
