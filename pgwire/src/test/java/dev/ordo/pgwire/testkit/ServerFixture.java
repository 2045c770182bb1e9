package dev.ordo.pgwire.testkit;

import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a new site with the table {@code seats}, which holds the row (1, 0), and two clients. */
public abstract class ServerFixture {
    public TestServer server;
    public WireClient client;
    public WireClient otherClient;

    protected TestServer createServer() throws IOException {
        return new TestServer();
    }

    @BeforeEach
    final void startServer() throws IOException {
        server = createServer();
        client = server.connect();
        otherClient = server.connect();
        client.queryRows("CREATE TABLE seats (id int PRIMARY KEY, sold int NOT NULL); INSERT INTO seats VALUES (1, 0)");
    }

    @AfterEach
    final void stopServer() throws IOException {
        client.close();
        otherClient.close();
        server.close();
    }
}
