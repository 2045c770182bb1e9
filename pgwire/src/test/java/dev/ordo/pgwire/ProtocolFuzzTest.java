package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import java.net.SocketException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Sends seeded random message sequences, some with corrupted bytes. Set {@code -Dfuzz.rounds} for a longer run. */
class ProtocolFuzzTest extends ServerFixture {
    private static final int ROUND_COUNT = Integer.getInteger("fuzz.rounds", 300);
    private static final List<String> NAMES = List.of("", "", "a", "b");
    private static final List<String> STATEMENTS = List.of(
            "",
            "BEGIN",
            "COMMIT",
            "COMMIT AND CHAIN",
            "ROLLBACK",
            "SAVEPOINT s",
            "ROLLBACK TO s",
            "SELECT $1::int",
            "SELECT 1 / sold FROM seats",
            "SELECT * FROM generate_series(1, 1500)",
            "UPDATE seats SET sold = sold + 1 RETURNING *",
            "INSERT INTO seats VALUES ($1, 0)",
            "CREATE INDEX ON seats (sold)",
            "COPY seats FROM STDIN",
            "COPY seats FROM STDIN BINARY",
            "COPY seats TO STDOUT CSV",
            "DECLARE a CURSOR FOR SELECT * FROM generate_series(1, 1500)",
            "DECLARE b CURSOR WITH HOLD FOR TABLE seats",
            "FETCH 2 a",
            "MOVE ALL b",
            "CLOSE a",
            "CLOSE ALL",
            "PREPARE b AS SELECT sold FROM seats",
            "EXECUTE b",
            "EXECUTE a(1)",
            "DEALLOCATE ALL",
            "DISCARD ALL",
            "SET CONSTRAINTS ALL IMMEDIATE",
            "SET LOCAL ordo.read_mode = strict",
            "SHOW ALL");

    private static String choose(Random random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static void addRandomMessage(WireClient fuzzer, Random random) {
        String name = choose(random, NAMES);
        String statement = choose(random, STATEMENTS);
        char kind = random.nextBoolean() ? 'S' : 'P';
        String[] parameters = random.nextInt(4) == 0 ? new String[] {"" + random.nextInt(5)} : new String[0];
        switch (random.nextInt(16)) {
            case 0 -> fuzzer.parse(name, statement);
            case 1 -> fuzzer.bind(choose(random, NAMES), name, parameters);
            case 2 -> fuzzer.execute(name, random.nextInt(3));
            case 3 -> fuzzer.add(random.nextBoolean() ? 'D' : 'C', kind, name);
            case 4 -> fuzzer.add('H');
            case 5 -> fuzzer.copyData(random.nextInt(1000) + "\t0\n").add('c');
            case 6 -> fuzzer.add('f', "reason");
            case 7 -> fuzzer.parse("", statement).bind(name, "", parameters).execute(name, random.nextInt(3));
            case 8, 9 -> fuzzer.pipeline(statement, parameters);
            case 10, 11 -> fuzzer.add('Q', statement + ";" + choose(random, STATEMENTS));
            default -> fuzzer.add('S');
        }
    }

    private static void corrupt(byte[] bytes, Random random) {
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        }
    }

    @Test
    void anySequenceOfValidMessagesLeavesTheSessionUsable() throws IOException {
        for (int seed = 0; seed < ROUND_COUNT; seed++) {
            Random random = new Random(seed);
            for (int index = 0; index < 40; index++) {
                addRandomMessage(client, random);
            }
            client.add('f', "end").add('S').add('Q', "ROLLBACK").add('Q', "SELECT 'end'");
            assertThat(client.readUntil("D:end")).as("seed=%d", seed).doesNotContain("E:XX000", "EOF");
            assertThat(client.readUntilReady()).as("seed=%d", seed).containsExactly("C:SELECT 1", "Z:I");
        }
    }

    @Test
    void corruptedMessagesHarmOnlyTheirConnection() throws IOException {
        for (int seed = 0; seed < ROUND_COUNT; seed++) {
            Random random = new Random(seed);
            boolean isAuthenticated = seed % 3 != 0;
            try (WireClient fuzzer = isAuthenticated ? server.connect() : server.openSocket()) {
                if (!isAuthenticated) {
                    fuzzer.addStartupPacket(WireClient.PROTOCOL_3_0, "ordo", Map.of());
                }
                for (int index = 0; index < (isAuthenticated ? 10 : 1); index++) {
                    addRandomMessage(fuzzer, random);
                }
                byte[] bytes = fuzzer.takeOutput();
                corrupt(bytes, random);
                fuzzer.socket.getOutputStream().write(bytes);
                fuzzer.socket.shutdownOutput();
                assertThat(fuzzer.readUntil("EOF")).as("seed=%d", seed).doesNotContain("E:XX000");
            } catch (SocketException e) {
                assertThat(e).as("seed=%d", seed).hasMessageContaining("reset");
            }
        }
        await().until(() -> server.server.getStatistics().openSessionCount() == 2);
        assertThat(client.queryRows("SELECT id FROM seats WHERE id = 1")).containsExactly("1");
    }
}
