package dev.ordo.server.status;

import dev.ordo.broadcast.site.BroadcastStatus;
import dev.ordo.engine.EngineStatistics;
import dev.ordo.pgwire.PgServerStatistics;
import dev.ordo.storage.StoreStatistics;
import dev.ordo.transport.TransportCounters;
import org.jspecify.annotations.Nullable;

/** The counters and gauges of a site's components at one moment. A replica has no broadcast. */
public record SiteMeasurements(
        @Nullable BroadcastStatus broadcast,
        EngineStatistics engine,
        PgServerStatistics clients,
        StoreStatistics store,
        TransportCounters transport,
        long logBytes) {}
