package dev.ordo.pgwire.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.session.copy.CopyOptions;
import dev.ordo.session.copy.CopyRowEncoder;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.function.ConstantContext;
import dev.ordo.sql.type.Types;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A load of a parallel restore, whose other jobs hold most of the site's memory. */
class CopyMemoryTest extends ServerFixture {
    @Test
    void loadCommitsInSmallerParts() throws IOException {
        client.queryRows("CREATE TABLE notes (body text)");
        server.engine.limitMemory(6 << 20);
        client.queryRows("BEGIN; TRUNCATE notes");
        client.add('Q', "COPY notes FROM STDIN").readUntil("G");
        for (int index = 0; index < 600; index++) {
            client.copyData("x".repeat(10_000) + "\n").send();
        }

        assertThat(client.add('c').readUntilReady()).startsWith("C:COPY 600");
        assertThat(client.queryRows("COMMIT; SELECT count(*) FROM notes")).containsExactly("600");
    }

    @Test
    void wideRowReservesTheCopiesOfItsDecoding() throws IOException {
        client.queryRows("CREATE TABLE notes (body text)");
        server.engine.limitMemory(24 << 20);
        client.add('Q', "COPY notes FROM STDIN").readUntil("G");

        assertThat(client.copyData("x".repeat(3_000_000) + "\n").add('c').readUntilReady())
                .startsWith("E:53200");
    }

    @Test
    void hexadecimalFieldReservesTheCopiesOfItsValue() throws IOException {
        client.queryRows("CREATE TABLE files (content bytea)");
        server.engine.limitMemory(36 << 20);
        client.add('Q', "COPY files FROM STDIN").readUntil("G");

        assertThat(client.copyData("\\\\x" + "61".repeat(2_000_000) + "\n")
                        .add('c')
                        .readUntilReady())
                .startsWith("C:COPY 1");
    }

    @Test
    void wideOutputRowReservesTheBuffersOfItsEncoder() throws IOException {
        client.queryRows("CREATE TABLE notes (body text); INSERT INTO notes VALUES (repeat('x', 3000000))");
        String query = "SELECT body FROM notes, generate_series(1, 3)";
        server.engine.limitMemory(32 << 20);

        assertThat(client.queryRows(query)).hasSize(3);
        assertThat(client.query("COPY (" + query + ") TO STDOUT").contains("E:53200"))
                .isTrue();
    }

    @Test
    void encoderDropsTheBufferOfAWideRow() {
        List<Integer> capacities = new ArrayList<>();
        CopyRowEncoder encoder = new CopyRowEncoder(
                List.of(new ResultColumn("body", Types.TEXT, 0, 0)),
                CopyOptions.parse(Map.of(), List.of("body"), false),
                message -> capacities.add(message.array().length));
        encoder.writeRow(new Object[] {"x".repeat(3_000_000)}, ConstantContext.INSTANCE);
        encoder.writeRow(new Object[] {"x"}, ConstantContext.INSTANCE);

        assertThat(capacities.getLast()).isLessThan(1 << 20);
    }

    @Test
    void binaryArrayReservesItsPadding() throws IOException {
        client.queryRows("CREATE TABLE notes (tags char(1000000)[])");
        server.engine.limitMemory(8 << 20);
        int elementCount = 20;
        ByteWriter array = new ByteWriter()
                .writeInt(1)
                .writeInt(0)
                .writeInt(Types.BPCHAR.oid())
                .writeInt(elementCount)
                .writeInt(1);
        for (int index = 0; index < elementCount; index++) {
            array.writeInt(0);
        }
        array.writeInt(0); // The decoder refuses these excess bytes only after all elements.
        client.add('Q', "COPY notes FROM STDIN (FORMAT binary)").readUntil("G");
        client.add('d', "PGCOPY\n\377\r\n\0".getBytes(ISO_8859_1), 0, 0, (short) 1, array.size(), array.toByteArray());

        assertThat(client.add('c').readUntilReady()).startsWith("E:53200");
    }
}
