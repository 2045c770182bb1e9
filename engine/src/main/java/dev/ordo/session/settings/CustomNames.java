package dev.ordo.session.settings;

import org.jspecify.annotations.Nullable;

/** The application-defined settings that a session has ever set: an immutable list, whose nodes checkpoints share. */
public final class CustomNames {
    static final CustomNames EMPTY = new CustomNames("", null, 0);

    private static final int MAX_BYTES = 128 << 10;
    private static final int NODE_BYTES = 96;

    private final String name;
    private final @Nullable CustomNames previous;
    private final long byteCount;

    private CustomNames(String name, @Nullable CustomNames previous, long byteCount) {
        this.name = name;
        this.previous = previous;
        this.byteCount = byteCount;
    }

    /** Returns the list with newName, unless it would exceed {@link #MAX_BYTES}. */
    CustomNames withName(String newName) {
        long newByteCount = byteCount + NODE_BYTES + newName.length();
        return newByteCount > MAX_BYTES || containsName(newName) ? this : new CustomNames(newName, this, newByteCount);
    }

    boolean containsName(String settingName) {
        for (CustomNames node = this; node.previous != null; node = node.previous) {
            if (node.name.equals(settingName)) {
                return true;
            }
        }
        return false;
    }

    long getByteCount() {
        return byteCount;
    }
}
