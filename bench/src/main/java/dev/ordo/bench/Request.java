package dev.ordo.bench;

import java.sql.SQLException;
import java.util.function.Consumer;

/**
 * One request, with its keys already drawn, so that a retry repeats it.
 *
 * @param effect enters the request's writes in a ledger
 * @param onCommit runs when the commit is acknowledged
 */
record Request(RequestType type, boolean isAutoCommit, Body body, Consumer<Ledger> effect, Runnable onCommit) {
    /** The statements of a request, without its COMMIT or ROLLBACK. */
    interface Body {
        /** Returns false for a refusal, which writes nothing. */
        boolean execute(ClientConnection connection) throws SQLException;
    }
}
