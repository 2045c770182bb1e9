package dev.ordo.sql.executor.operator;

import dev.ordo.sql.executor.Frame;
import dev.ordo.sql.executor.MemoryAccount;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate call for one group. */
interface GroupState {
    /** Adds the current row of frame. memory is that of all groups. */
    void addRow(Frame frame, MemoryAccount memory);

    @Nullable
    Object getResult(Frame frame);
}
