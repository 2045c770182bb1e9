package dev.ordo.pgwire.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A migration that finds the index of an unfinished schema change skips its DDL, although the change can still fail. */
class PendingIndexNameTest extends ServerFixture {
    @BeforeEach
    void startChange() throws IOException {
        client.queryRows("SCHEMA CHANGE START ONLINE ALTER TABLE seats ADD CONSTRAINT added UNIQUE (sold)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT '%s'::regclass", "SELECT (SELECT '%s'::regclass)", "SELECT '%s'::text::regclass"})
    void castDoesNotResolveThePendingIndex(String query) throws IOException {
        assertThat(client.query(query.formatted("added"))).contains("E:42P01");
        assertThat(client.queryRows(query.formatted("seats_pkey"))).containsExactly("seats_pkey");
    }

    @Test
    void parameterDoesNotResolveThePendingIndex() throws IOException {
        assertThat(client.pipeline("SELECT $1::regclass", "added").sync()).contains("E:42P01");
    }
}
