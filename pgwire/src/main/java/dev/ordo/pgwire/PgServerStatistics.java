package dev.ordo.pgwire;

/**
 * The client listener's counters. All but {@code openSessionCount} are cumulative since the start.
 *
 * @param openSessionCount authenticated connections that are open now
 * @param refusedConnectionCount connections refused by the connection limit, the TLS requirement or a drain
 * @param authenticationFailureCount connections refused for a wrong user or password
 * @param statementCount statements executed
 * @param workerStatementCount statements that were moved from an event loop to a worker thread
 * @param errorCount error responses sent
 */
public record PgServerStatistics(
        long openSessionCount,
        long refusedConnectionCount,
        long authenticationFailureCount,
        long statementCount,
        long workerStatementCount,
        long errorCount) {}
