package dev.ordo.recovery.verification;

import dev.ordo.engine.Engine;
import dev.ordo.recovery.Recovery;
import dev.ordo.recovery.transfer.ReplicaTransfer;
import java.util.concurrent.CompletableFuture;

/** Has a replica take part in verifications. It has no vote there, and replaces its rows if they differ. */
public final class ReplicaVerifier implements AutoCloseable {
    private final Verifier verifier;

    /** Call it before the first entry is applied. */
    public ReplicaVerifier(Engine engine, ReplicaTransfer transfer) {
        verifier = new Verifier(engine.getSiteId(), Recovery.COMMAND_TIMEOUT, new Verifier.Host() {
            @Override
            public CompletableFuture<Long> submitCommand(Command command) {
                return engine.submitCommand(command.encode());
            }

            @Override
            public int getLineageSiteId() {
                return 0;
            }

            @Override
            public void confirmStore() {}

            @Override
            public void replaceStore(String reason) {
                transfer.discardStore(reason);
            }
        });
        engine.setCommandListener(verifier::handleCommand);
    }

    @Override
    public void close() {
        verifier.close();
    }
}
