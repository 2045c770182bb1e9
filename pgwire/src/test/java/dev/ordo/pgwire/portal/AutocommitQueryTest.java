package dev.ordo.pgwire.portal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A query that is a whole transaction runs without one, and must answer as it does inside a block. */
class AutocommitQueryTest extends ServerFixture {
    /** Returns the response to the Execute of query, with the bytes of each message. */
    private List<String> executeQuery(String query, int formatCode, int maxRowCount) throws IOException {
        client.parse("", query)
                .add('B', "", "", (short) 0, (short) 0, (short) 1, (short) formatCode)
                .execute("", maxRowCount)
                .add('S')
                .send();
        List<String> messages = new ArrayList<>();
        for (String message = client.readMessage(); !message.startsWith("Z"); message = client.readMessage()) {
            messages.add(message + " " + HexFormat.of().formatHex(client.lastBody));
        }
        return messages;
    }

    @Test
    void answersAsInABlock() throws IOException {
        client.queryRows("""
                CREATE TYPE tier AS ENUM ('first', 'second');
                CREATE TABLE fares (id int PRIMARY KEY, dropped text, small int2, large int8, name varchar(20), code char(4), flag "char",
                    price numeric, weight float8, is_open bool, day date, sold_at timestamptz, local timestamp, duration interval,
                    token uuid, document jsonb, source json, image bytea, stops int[], tier tier, relation regclass);
                CREATE INDEX ON fares (small);
                INSERT INTO fares SELECT i, 'x', i % 3 - 1, i * -100000000000, 'é' || i, 'ab', 'c', i / 8.0, i / 3.0, i % 2 = 0,
                    date '2027-01-01' + i, '2027-01-01 10:00+02', 'infinity', '1 day 2 s', md5(i::text)::uuid, '{"b":1.0,"a":[null,"é"]}',
                    '{ "a":1 }', 'ab', '{1,NULL}', 'second', 'seats' FROM generate_series(1, 9) i;
                INSERT INTO fares (id, large) VALUES (0, -9223372036854775808), (-1, 9223372036854775807);
                ALTER TABLE fares DROP dropped, ADD added int DEFAULT 7;
                UPDATE fares SET added = NULL WHERE id = 2;
                CREATE FUNCTION report(id int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RAISE NOTICE ''%'', id; RETURN id; END';
                SET TimeZone = 'Asia/Tokyo'; SET extra_float_digits = -3; SET IntervalStyle = iso_8601
                """);
        for (String query : List.of(
                "TABLE fares",
                "SELECT * FROM fares WHERE id = 2",
                "SELECT * FROM fares WHERE id = 2 AND is_open",
                "SELECT name, id, name, added FROM fares WHERE small = 1",
                "SELECT small::int8, name::text, code::text, relation::oid FROM fares",
                "SELECT name, price, document FROM fares WHERE price > 0.3 ORDER BY id DESC LIMIT 3 OFFSET 1",
                "SELECT small, large, name, code, flag, price, weight, is_open, day, sold_at, local, duration, token, document, source, image, stops, tier, added FROM fares",
                "SELECT name, large FROM fares WHERE EXISTS (SELECT FROM seats WHERE sold > large LIMIT 1)",
                "SELECT small, count(*) FROM fares GROUP BY 1 ORDER BY 1",
                "SELECT FROM fares",
                "SELECT id FROM fares WHERE id > 100",
                "SELECT 1 / (5 - id) FROM fares",
                "SELECT report(id) FROM fares",
                "SELECT repeat('x', 30000 + id) FROM fares",
                "SELECT id FROM fares FOR UPDATE")) {
            for (int formatCode = 0; formatCode <= 1; formatCode++) {
                client.queryRows("BEGIN");
                List<String> expected = executeQuery(query, formatCode, 0);
                client.queryRows("ROLLBACK");
                assertThat(executeQuery(query, formatCode, 0)).as(query).isEqualTo(expected);
            }
        }
    }

    @Test
    void respectsTheRowLimitOfExecute() throws IOException {
        client.parse("pair", "VALUES (1), (2)").sync();
        assertThat(client.bind("", "pair").execute("", 1).sync()).containsExactly("2", "D:1", "s", "Z:I");
        assertThat(client.bind("", "pair").execute("", 2).sync()).containsExactly("2", "D:1", "D:2", "s", "Z:I");
        assertThat(client.bind("", "pair").execute("", 3).sync())
                .containsExactly("2", "D:1", "D:2", "C:SELECT 2", "Z:I");
    }

    @Test
    void needsThePrivilegeAndTheLease() throws IOException {
        client.queryRows("CREATE ROLE clerk; GRANT SELECT ON seats TO clerk");
        client.queryRows("SET ROLE clerk");
        assertThat(client.parse("read", "TABLE seats")
                        .bind("", "read")
                        .execute("", 0)
                        .sync())
                .contains("D:1|0");
        otherClient.queryRows("REVOKE SELECT ON seats FROM clerk");
        assertThat(client.bind("", "read").execute("", 0).sync()).containsExactly("2", "E:42501", "Z:I");
        client.queryRows("RESET ROLE");
        server.engine.cutOff();
        await().until(() -> !server.engine.getEngine().isCurrent());
        assertThat(client.bind("", "read").execute("", 0).sync())
                .contains("E:57P03")
                .doesNotContain("D:1|0");
    }
}
