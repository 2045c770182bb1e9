package dev.ordo.sql.type;

import org.jspecify.annotations.Nullable;

/** An object that the executor holds in place of a value, and that counts as that value in its memory limits. */
public interface WrappedValue {
    /** Returns the value. */
    @Nullable
    Object getValue();
}
