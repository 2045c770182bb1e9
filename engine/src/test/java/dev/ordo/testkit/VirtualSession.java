package dev.ordo.testkit;

import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import dev.ordo.coordinator.commit.Futures;
import dev.ordo.session.ClientSession;
import dev.ordo.session.ClientSessionFactory;
import dev.ordo.session.output.ResponseWriter;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.tracking.OutcomeListener;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.transaction.activity.SessionActivity;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** A {@link ClientSession} at a site of a {@link VirtualCluster}, which runs its queries. It keeps the rows, notices and errors of the last one. */
public final class VirtualSession implements AutoCloseable {
    private static final AtomicInteger LAST_PROCESS_ID = new AtomicInteger();

    private final VirtualCluster cluster;
    private final ClientSession session;
    private final int siteId;
    private final List<SqlException> errors = new ArrayList<>();
    private final List<String> rows = new ArrayList<>();
    public final List<String> notices = new ArrayList<>();

    public VirtualSession(VirtualCluster cluster, int siteId, String clientId) {
        this(cluster, siteId, Map.of("user", "ordo", "ordo.client_id", clientId), "127.0.0.1");
    }

    /** Logs in from clientAddress, with the parameters of a start-up packet. */
    public VirtualSession(VirtualCluster cluster, int siteId, Map<String, String> parameters, String clientAddress) {
        this.cluster = cluster;
        this.siteId = siteId;
        ByteWriter encodedRow = new ByteWriter();
        ResponseWriter writer = Reflection.newProxy(ResponseWriter.class, (_, method, arguments) -> {
            switch (method.getName()) {
                case "writeError" -> errors.add((SqlException) arguments[0]);
                case "writeNotice" -> notices.add(((SqlException) arguments[1]).getMessage());
                case "writeDataRow" ->
                    rows.add(Arrays.stream((Object[]) arguments[2])
                            .map(String::valueOf)
                            .collect(Collectors.joining("|")));
                case "beginDataRow" -> {
                    encodedRow.truncate(0);
                    return encodedRow;
                }
                case "endDataRow" -> rows.add(decodeRow(new ByteReader(encodedRow.toByteArray())));
                case "getPosition" -> {
                    return (long) rows.size();
                }
                case "truncate" ->
                    rows.subList(Math.toIntExact((Long) arguments[0]), rows.size())
                            .clear();
                default -> {}
            }
            return Defaults.defaultValue(method.getReturnType());
        });
        session = new ClientSessionFactory(cluster.getSite(siteId).engine, new OutcomeListener() {})
                .openSession(
                        parameters,
                        new InetSocketAddress(InetAddress.ofLiteral(clientAddress), 1),
                        LAST_PROCESS_ID.incrementAndGet(),
                        writer,
                        Reflection.newProxy(SessionActivity.Control.class, (_, _, _) -> null));
    }

    private static String decodeRow(ByteReader in) {
        StringJoiner fields = new StringJoiner("|");
        while (in.hasRemaining()) {
            int length = in.readInt();
            fields.add(length < 0 ? "null" : new String(in.readBytes(length), StandardCharsets.UTF_8));
        }
        return fields.toString();
    }

    /** Sends a Query message. The future yields its errors. */
    public CompletableFuture<List<SqlState>> startQuery(String text) {
        CompletableFuture<List<SqlState>> result = new CompletableFuture<>();
        sendQuery(text);
        continueQuery(result);
        return result;
    }

    /** Runs a Query message, and returns its rows or throws its error. */
    public List<String> queryRows(String text) {
        cluster.await(startQuery(text));
        return getRows();
    }

    /** As {@link #queryRows}, for a query that waits for the order on its worker. */
    public List<String> queryRowsOnWorker(String text) throws Exception {
        sendQuery(text);
        for (Suspension suspension; (suspension = session.getSuspension()) != null; ) {
            if (suspension instanceof Suspension.Completion(var future)) {
                cluster.runUntil(future::isDone);
            }
            cluster.connect(siteId).runOnWorker(Executors.callable(() -> session.resume(true)));
        }
        return getRows();
    }

    private void sendQuery(String text) {
        errors.clear();
        rows.clear();
        notices.clear();
        session.query(text);
    }

    /** Returns the rows of the last query, or throws its error. */
    public List<String> getRows() {
        if (!errors.isEmpty()) {
            throw errors.getFirst();
        }
        return List.copyOf(rows);
    }

    private void continueQuery(CompletableFuture<List<SqlState>> result) {
        Suspension suspension = session.getSuspension();
        if (suspension == null) {
            result.complete(errors.stream().map(SqlException::state).toList());
            return;
        }
        CompletableFuture<?> wait = suspension instanceof Suspension.Completion(var future) ? future : Futures.DONE;
        var _ = wait.whenComplete((_, _) -> cluster.schedule(0, () -> {
            session.resume(true);
            continueQuery(result);
        }));
    }

    public void cancelQuery() {
        session.cancel();
    }

    @Override
    public void close() {
        session.close();
    }
}
