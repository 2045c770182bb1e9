package dev.ordo.recovery.transfer;

import dev.ordo.transport.BulkTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Lets only one of the connected survivors force a configuration. It asks each of them in the order of their ids, so of
 * two that start at once exactly one succeeds. Thread-safe.
 */
public final class RecoveryConsent {

    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(3);

    /** After this long, the site that got a consent has either forced its configuration or failed. */
    private static final Duration CONSENT_DURATION = Duration.ofSeconds(30);

    private int holderSiteId;
    private long configurationVersion = -1;
    private long consentNanos;

    /** Consents to a recovery from the configuration with version at site siteId and returns null, or returns why not. */
    synchronized @Nullable String tryConsent(int siteId, long version) {
        if (siteId != holderSiteId
                && version <= configurationVersion
                && System.nanoTime() - consentNanos < CONSENT_DURATION.toNanos()) {
            return "site %d is recovering the majority; if it fails, repeat the command after %d s"
                    .formatted(holderSiteId, CONSENT_DURATION.toSeconds());
        }
        holderSiteId = siteId;
        configurationVersion = version;
        consentNanos = System.nanoTime();
        return null;
    }

    /** Returns the first refusal of the sites survivorIds, or null. One that does not answer may be recovering too, so that is a refusal. */
    public @Nullable String collectConsents(
            BulkTransport transport, int localSiteId, Set<Integer> survivorIds, long version) {
        for (int siteId : new TreeSet<>(survivorIds)) {
            String refusal =
                    siteId == localSiteId ? tryConsent(siteId, version) : requestConsent(transport, siteId, version);
            if (refusal != null) {
                return refusal;
            }
        }
        return null;
    }

    private static @Nullable String requestConsent(BulkTransport transport, int siteId, long version) {
        try (TransferChannel channel =
                new TransferChannel(transport.openChannel(siteId, ANSWER_TIMEOUT), ANSWER_TIMEOUT)) {
            channel.send(new TransferMessage.RequestRecoveryConsent(version));
            channel.receive(TransferMessage.KeepAlive.class);
        } catch (TransferChannel.RefusedException e) {
            return e.getMessage();
        } catch (IOException e) {
            return ("site %d has not answered whether it is recovering the majority too (%s); repeat the command, use a site"
                            + " with direct links to all survivors, or stop site %d")
                    .formatted(siteId, e.getMessage(), siteId);
        }
        return null;
    }
}
