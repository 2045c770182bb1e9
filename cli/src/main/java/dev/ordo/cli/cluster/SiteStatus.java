package dev.ordo.cli.cluster;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import org.jspecify.annotations.Nullable;

/**
 * One site of a local cluster.
 *
 * @param pid null if the site's process does not run
 * @param state the site's own report, or {@code down} without a process, or {@code unresponsive} without an answer
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public record SiteStatus(
        int id,
        String name,
        @Nullable Long pid,
        int port,
        String state,
        @JsonProperty("is_sequencer") boolean isSequencer,
        @JsonProperty("is_standby") boolean isStandby,
        long view,
        long appliedSeqno) {
    public static final String ACTIVE = "active";
    static final String DOWN = "down";
    static final String UNRESPONSIVE = "unresponsive";
}
