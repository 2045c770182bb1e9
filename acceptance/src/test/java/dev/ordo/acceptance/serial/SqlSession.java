package dev.ordo.acceptance.serial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.acceptance.TestCluster;
import dev.ordo.acceptance.serial.features.Statement;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A connection to Ordo or PostgreSQL that can send further requests before it reads a response. */
final class SqlSession implements AutoCloseable {
    private static final int INTEGER_OID = 23;

    enum Protocol {
        SIMPLE,
        EXTENDED,
        PREPARED
    }

    private final WireClient client;
    private final Map<String, String> preparedNamesBySql = new HashMap<>();
    private int preparedCount;

    private SqlSession(int port) throws IOException {
        client = new WireClient(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    }

    static SqlSession connectToOrdo(int port, Map<String, String> settings) throws IOException {
        var session = new SqlSession(port);
        session.client
                .addStartupPacket(WireClient.PROTOCOL_3_0, "ordo", settings)
                .send();
        if (!session.client.readMessage().startsWith("R:")
                || !session.client.authenticate(TestCluster.PASSWORD).contains("Z:I")) {
            session.close();
            throw new IOException("login failed at port=%d: %s".formatted(port, session.client.lastReport));
        }
        return session;
    }

    static SqlSession connectToPostgres(URI database, String searchPath) throws IOException {
        var session = new SqlSession(database.getPort());
        var settings = Map.of("database", database.getPath().substring(1), "search_path", searchPath);
        session.client
                .addStartupPacket(WireClient.PROTOCOL_3_0, "ordo", settings)
                .readUntilReady();
        return session;
    }

    /** Prepares the queries and updates among {@code statements}. One that cannot be prepared now is sent unnamed. */
    void prepareStatements(List<Statement> statements) throws IOException {
        for (Statement statement : statements) {
            if (statement.sql().matches("(?s)(SELECT|INSERT|UPDATE|DELETE|WITH) .*")
                    && !preparedNamesBySql.containsKey(statement.sql())) {
                String name = "statement_" + preparedCount++;
                addParse(name, statement);
                client.add('S');
                if (!readResponse().isError()) {
                    preparedNamesBySql.put(statement.sql(), name);
                }
            }
        }
    }

    /** Buffers a request, which {@link #readResponse} sends. */
    void addRequest(List<Statement> statements, Protocol protocol) {
        if (protocol == Protocol.SIMPLE) {
            client.add('Q', statements.stream().map(Statement::toString).collect(Collectors.joining("; ")));
            return;
        }
        for (Statement statement : statements) {
            String name = protocol == Protocol.PREPARED ? preparedNamesBySql.getOrDefault(statement.sql(), "") : "";
            if (name.isEmpty()) {
                addParse(name, statement);
            }
            String[] parameters =
                    statement.parameters().stream().map(String::valueOf).toArray(String[]::new);
            client.bind("", name, parameters).execute("", 0);
        }
        client.add('S');
    }

    private void addParse(String name, Statement statement) {
        int parameterCount = statement.parameters().size();
        var fields = new ArrayList<Object>(List.of(name, statement.sql(), (short) parameterCount));
        fields.addAll(Collections.nCopies(parameterCount, INTEGER_OID));
        client.add('P', fields.toArray());
    }

    Response readResponse() throws IOException {
        client.send();
        var messages = new ArrayList<String>();
        Response error = null;
        for (String message = client.readMessage(); !message.startsWith("Z:"); message = client.readMessage()) {
            Map<Character, String> report = client.lastReport;
            if (message.equals(WireClient.END_OF_STREAM)) {
                throw new EOFException("connection closed after error=" + error);
            } else if (message.startsWith("E:") && error == null) {
                error = new Response(List.of(report.get('C')), report.get('M') + " " + report.getOrDefault('D', ""));
            } else if (message.startsWith("N:") && report.get('M').startsWith("value=")) {
                messages.add("N:" + report.get('M'));
            } else if (message.matches("(?s)D:.*|C:(?!BEGIN|COMMIT|SET CONSTRAINTS).*")) {
                messages.add(message.startsWith("C:SELECT") ? "C:SELECT" : message); // The rows give the count.
            }
        }
        if (error != null && error.isResultTypeChanged()) {
            preparedNamesBySql.values().forEach(name -> client.add('C', 'S', name));
            preparedNamesBySql.clear();
        }
        return error == null ? new Response(messages, "") : error;
    }

    /** Returns the messages of {@code sql}, which must succeed unless it meets a transient error and can be repeated. */
    List<String> executeSql(String sql) throws IOException {
        Response response;
        int attemptCount = 0;
        do {
            client.add('Q', sql);
            response = readResponse();
        } while (response.isTransientError() && ++attemptCount < 20);
        assertThat(response.errorMessage()).as(sql).isEmpty();
        return response.messages();
    }

    List<String> queryRows(String sql) throws IOException {
        return executeSql(sql).stream()
                .filter(message -> message.startsWith("D:"))
                .map(message -> message.substring(2))
                .toList();
    }

    @Override
    public void close() throws IOException {
        client.close();
    }
}
