package dev.ordo.pgwire.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leading U+FEFF is data in a dump, where PostgreSQL writes it without an escape, and a byte order mark in a file. */
class ByteOrderMarkTest extends ServerFixture {
    private static final String DUMP_STATEMENT = "COPY public.codes (code) FROM stdin";

    private List<String> copyCode(String statement, String data) throws IOException {
        client.queryRows("CREATE TABLE public.codes (code text)");
        client.add('Q', statement).copyData(data);
        assertThat(client.add('c').readUntilReady()).contains("C:COPY 1");
        return client.queryRows("SELECT ascii(code), length(code) FROM public.codes");
    }

    @Test
    void copyOfAPostgresDumpKeepsALeadingByteOrderMark() throws IOException {
        assertThat(copyCode(DUMP_STATEMENT, "\uFEFFA\n\\.\n")).containsExactly("65279|2");
    }

    @Test
    void dumpIsRecognizedBeforeItsEndArrives() throws IOException {
        client.queryRows("SELECT pg_catalog.set_config('search_path', '', false)");

        assertThat(copyCode(DUMP_STATEMENT, "\uFEFFA\n")).containsExactly("65279|2");
    }

    @Test
    void savedFileLosesItsMarkUnderTheSameStatement() throws IOException {
        assertThat(copyCode(DUMP_STATEMENT, "\uFEFFA\r\n")).containsExactly("65|1");
    }

    @Test
    void fileWithinAScriptLosesItsMark() throws IOException {
        assertThat(copyCode("COPY codes FROM stdin", "\uFEFFA\n\\.\n")).containsExactly("65|1");
    }
}
