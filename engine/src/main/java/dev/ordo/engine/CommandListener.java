package dev.ordo.engine;

import dev.ordo.storage.Snapshot;

/** Receives, at every site, the commands given to {@link Engine#submitCommand}. */
@FunctionalInterface
public interface CommandListener {
    /**
     * Called on the apply thread, so it must not block. A command is delivered again if the log is applied again after
     * a restart.
     *
     * @param snapshot the state at the command's seqno; the listener retains it to use it after returning
     */
    void handleCommand(int originSiteId, byte[] command, Snapshot snapshot);
}
