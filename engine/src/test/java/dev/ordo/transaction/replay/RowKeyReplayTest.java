package dev.ordo.transaction.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay that gives a row another key must not keep the old key as its ctid. */
class RowKeyReplayTest {
    private final VirtualCluster cluster = new VirtualCluster(2).disableRowLocks();
    private final TestClient client = cluster.connect(1);
    private final TestClient otherClient = cluster.connect(2);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO tickets VALUES (next_seat, name) RETURNING ctid INTO ticket_id",
                "INSERT INTO tickets VALUES (next_seat, name) RETURNING (SELECT tickets.ctid) INTO ticket_id",
                "INSERT INTO tickets VALUES (next_seat, name) ON CONFLICT (seat) DO UPDATE SET buyer = name RETURNING ctid INTO ticket_id",
                "INSERT INTO tickets VALUES (next_seat, name); SELECT ctid INTO ticket_id FROM tickets WHERE seat = next_seat",
                "INSERT INTO tickets VALUES (next_seat, name); SELECT ctid INTO ticket_id FROM tickets WHERE buyer = name",
                "INSERT INTO tickets VALUES (next_seat, ''); UPDATE tickets SET buyer = name WHERE seat = next_seat RETURNING ctid INTO ticket_id",
                "INSERT INTO tickets VALUES (0, name); UPDATE tickets SET seat = next_seat WHERE seat = 0 RETURNING ctid INTO ticket_id"
            })
    void storedRowKeyNamesTheRowOfItsSale(String insertion) {
        client.run("CREATE TABLE legs (id int PRIMARY KEY, sold int)");
        client.run("CREATE TABLE tickets (seat int PRIMARY KEY, buyer text UNIQUE)");
        client.run("CREATE TABLE receipts (buyer text PRIMARY KEY, ticket tid)");
        client.run("INSERT INTO legs VALUES (1, 0)");
        client.run("""
                CREATE PROCEDURE sell(name text) LANGUAGE plpgsql AS $$
                DECLARE next_seat int; ticket_id tid;
                BEGIN
                    UPDATE legs SET sold = sold + 1 WHERE id = 1 RETURNING sold INTO next_seat;
                    %s;
                    INSERT INTO receipts VALUES (name, ticket_id);
                END $$""".formatted(insertion));
        for (int index = 0; index < 4; index++) {
            client.executeHeld("CALL sell($1)", "first" + index);
            otherClient.run("CALL sell($1)", "second" + index);
            client.commit();
        }
        assertThat(client.run(
                        "SELECT count(*) FROM receipts r JOIN tickets t ON t.ctid = r.ticket AND t.buyer = r.buyer"))
                .containsExactly("8");
    }
}
