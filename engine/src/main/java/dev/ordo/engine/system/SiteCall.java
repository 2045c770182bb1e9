package dev.ordo.engine.system;

import dev.ordo.transaction.client.ClientContext;
import dev.ordo.transaction.statement.OriginContext;

/** One call of a site function. */
public record SiteCall(OriginContext context, SystemHandlers handlers) {
    public ClientContext getClient() {
        return context.client;
    }
}
