package dev.ordo.transaction.snapshot;

import dev.ordo.coordinator.consistency.Attachments;
import dev.ordo.transaction.client.ClientContext;
import org.jspecify.annotations.Nullable;

/** Links a connection to the site's record of its client, which sees its own commits at every site. */
public final class ClientVisibility {
    final ReadAuthority authority;
    final ClientContext client;
    private Attachments.@Nullable LocalClient localClient;

    public ClientVisibility(ReadAuthority authority, ClientContext client) {
        this.authority = authority;
        this.client = client;
    }

    /** Returns the site's record of the client's current identity. */
    public Attachments.LocalClient getLocalClient() {
        String identity = client.getClientIdentity();
        Attachments.LocalClient cached = localClient;
        if (cached == null || cached.isRetired() || !cached.getIdentity().equals(identity)) {
            cached = authority.attachments.getLocalClient(identity);
            localClient = cached;
        }
        return cached;
    }

    /** Starts the timeout of a wait on behalf of the client's current identity. */
    public VisibilityWait startWait() {
        return new VisibilityWait(authority, getLocalClient());
    }
}
