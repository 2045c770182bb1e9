package dev.ordo.engine.system;

import com.google.common.base.Joiner;
import dev.ordo.coordinator.consistency.ClientIdentities;
import dev.ordo.coordinator.consistency.ClientSites;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.SiteObjects;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The view {@code ordo_multi_site_clients}: the clients whose commits wait for other sites. */
final class ClientRelation {
    static final String NAME = "ordo_multi_site_clients";

    static final SiteObjects.Relation SIGNATURE = new SiteObjects.Relation(
            NAME,
            List.of(
                    new ResultColumn("user_name", Types.TEXT),
                    new ResultColumn("application_name", Types.TEXT),
                    new ResultColumn("client_id", Types.TEXT),
                    new ResultColumn("site_ids", Types.TEXT),
                    new ResultColumn("commit_waits", Types.INT8),
                    new ResultColumn("mean_wait_ms", Types.FLOAT8)));

    private static final double NANOS_PER_MILLISECOND = 1e6;

    private ClientRelation() {}

    /** Returns the rows that viewer may see: all for an administrator, and otherwise those with its own name. */
    static List<@Nullable Object[]> readRows(ClientSites clientSites, Role viewer) {
        List<@Nullable Object[]> rows = new ArrayList<>();
        for (ClientSites.Client client : clientSites.listMultiSiteClients()) {
            List<String> fields = ClientIdentities.splitFields(client.identity());
            boolean hasClientId = fields.size() == 1;
            if (viewer.isSuperuser() || (!hasClientId && fields.getFirst().equals(viewer.name()))) {
                rows.add(new @Nullable Object[] {
                    hasClientId ? null : fields.get(0),
                    hasClientId ? null : fields.get(1),
                    hasClientId ? client.identity() : null,
                    Joiner.on(',').join(client.siteIds()),
                    client.waitCount(),
                    client.waitCount() == 0 ? null : client.waitNanos() / NANOS_PER_MILLISECOND / client.waitCount()
                });
            }
        }
        return rows;
    }
}
