package dev.ordo.session;

import com.google.common.reflect.Reflection;
import dev.ordo.session.output.Formats;
import dev.ordo.session.output.Suspension;
import dev.ordo.session.tracking.OutcomeListener;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.activity.SessionActivity;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Measures the CPU time and the allocation of a prepared point read and of a sale at their origin: from Bind to ReadyForQuery, without
 * the wire encoding, the order and the apply stage. The store is in memory. Its argument is the number of rounds.
 */
final class SessionBenchmark {
    private static final com.sun.management.ThreadMXBean THREADS =
            ManagementFactory.getPlatformMXBean(com.sun.management.ThreadMXBean.class);
    private static final int SESSION_COUNT = 200;
    private static final int ROW_COUNT = 1000;

    private final VirtualCluster cluster = new VirtualCluster(1);
    private final List<ClientSession> sessions = new ArrayList<>();
    private long requestCount;
    private long cpuNanos;
    private long allocatedBytes;

    private SessionBenchmark() {
        TestClient client = cluster.connect(1);
        client.run("CREATE TABLE stock (id int PRIMARY KEY, capacity int, sold int, CHECK (sold <= capacity))");
        client.run("CREATE TABLE sales (id bigint PRIMARY KEY, stock int, created timestamptz DEFAULT now())");
        client.run("INSERT INTO stock SELECT i, 1000000000, 0 FROM generate_series(0, %d) i".formatted(ROW_COUNT));
        ClientSessionFactory factory = new ClientSessionFactory(cluster.getSite(1).engine, new OutcomeListener() {});
        for (int index = 0; index < SESSION_COUNT; index++) {
            sessions.add(factory.openSession(
                    Map.of("user", "ordo"),
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 1),
                    index + 1,
                    new DiscardingWriter(),
                    Reflection.newProxy(SessionActivity.Control.class, (_, _, _) -> null)));
        }
        prepare("read", "SELECT capacity - sold FROM stock WHERE id = $1");
        prepare("update", "UPDATE stock SET sold = sold + 1 WHERE id = $1 AND sold < capacity");
        prepare("insert", "INSERT INTO sales (id, stock) VALUES ($1, 1)");
    }

    static void main(String[] arguments) {
        SessionBenchmark benchmark = new SessionBenchmark();
        for (int round = 0; round < Integer.parseInt(arguments[0]); round++) {
            benchmark.runRound("read", 2000, List.of("read"));
            benchmark.runRound("sale", 100, List.of("update", "insert"));
        }
    }

    private void prepare(String name, String text) {
        runInAllSessions(session -> session.parse(name, text, new int[0]));
    }

    private void runRound(String label, int repetitionCount, List<String> statementNames) {
        cpuNanos = 0;
        allocatedBytes = 0;
        for (int repetition = 0; repetition < repetitionCount; repetition++) {
            for (String name : statementNames) {
                runInAllSessions(session -> {
                    long key = name.equals("insert") ? ++requestCount : ++requestCount % ROW_COUNT;
                    byte[] digits = Long.toString(key).getBytes(StandardCharsets.US_ASCII);
                    byte[] parameters = ByteBuffer.allocate(6 + digits.length)
                            .putShort((short) 1)
                            .putInt(digits.length)
                            .put(digits)
                            .array();
                    session.bind(new BindMessage("", name, Formats.TEXT, parameters, Formats.TEXT), true);
                    session.execute("", Long.MAX_VALUE, name.equals(statementNames.getLast()), PipelineEnd.OPEN);
                });
            }
            runInAllSessions(ClientSession::sync);
        }
        long transactionCount = (long) repetitionCount * SESSION_COUNT;
        System.out.printf(
                "%s: cpuNanos=%d allocatedBytes=%d%n",
                label, cpuNanos / transactionCount, allocatedBytes / transactionCount);
    }

    private void runInAllSessions(Consumer<ClientSession> request) {
        measure(request);
        while (sessions.stream().anyMatch(session -> session.getSuspension() != null)) {
            cluster.runUntil(() -> sessions.stream()
                    .noneMatch(session ->
                            session.getSuspension() instanceof Suspension.Completion(var future) && !future.isDone()));
            measure(session -> session.resume(true));
        }
    }

    private void measure(Consumer<ClientSession> action) {
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        long startNanos = THREADS.getCurrentThreadCpuTime();
        sessions.forEach(action);
        cpuNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
        allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    }
}
