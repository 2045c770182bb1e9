package dev.ordo.recovery.verification;

import dev.ordo.engine.Engine;
import dev.ordo.recovery.transfer.ReplicaTransfer;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.storage.persistent.RocksStore;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Has a replica take part in verifications. It has no vote there, and replaces its rows if they differ. */
public final class ReplicaVerifier implements AutoCloseable {
    private final Verifier verifier;
    private final ContinuousVerifier continuousVerifier;

    /** Call it before the first entry is applied. */
    public ReplicaVerifier(
            SiteConfiguration configuration,
            RocksStore store,
            Engine engine,
            ReplicaTransfer transfer,
            Consumer<String> restartRequester) {
        VerifiedSite replica = new VerifiedSite() {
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
                engine.stopServing();
                transfer.discardStore(reason);
            }

            @Override
            public void discardCaches(String reason) {
                restartRequester.accept(reason);
            }
        };
        verifier = new Verifier(engine.getSiteId(), Command.TIMEOUT, replica);
        continuousVerifier = new ContinuousVerifier(configuration, store, replica, engine::isCurrent, () -> null);
        engine.setCommandListener((originId, command, snapshot) -> {
            verifier.handleCommand(originId, command, snapshot);
            continuousVerifier.handleCommand(originId, command, snapshot);
        });
        continuousVerifier.start();
    }

    public VerificationStatus getStatus() {
        return continuousVerifier.getStatus();
    }

    @Override
    public void close() {
        verifier.close();
        continuousVerifier.close();
    }
}
