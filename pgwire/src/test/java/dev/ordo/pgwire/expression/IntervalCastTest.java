package dev.ordo.pgwire.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cast from text to interval depends on IntervalStyle. */
class IntervalCastTest extends ServerFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE INDEX ON public.delays ((duration::interval))",
                "CREATE INDEX ON public.delays (id) WHERE duration::interval > '1 hour'",
                "ALTER TABLE public.delays ADD parsed interval[] GENERATED ALWAYS AS (ARRAY[duration]::interval[]) STORED"
            })
    void onlyARestoreStoresItInAnImmutableExpression(String definition) throws IOException {
        client.queryRows(
                "CREATE TABLE delays (id int PRIMARY KEY, duration text CHECK (duration::interval < '1 day'))");
        assertThat(client.query(definition)).contains("E:42P17");

        client.queryRows("SELECT set_config('search_path', '', false)");
        client.queryRows(definition);
        client.queryRows("RESET search_path; ALTER TABLE delays ALTER id TYPE bigint");
        assertThat(client.queryRows("INSERT INTO delays VALUES (1, '2:00') RETURNING id"))
                .containsExactly("1");
    }

    @Test
    void literalsRemainImmutable() throws IOException {
        assertThat(client.query("CREATE INDEX ON seats ((sold * interval '-1 2:00' + '1 day'::text::interval))"))
                .contains("C:CREATE INDEX");
    }

    @Test
    void constantTextArrayFollowsTheStyle() throws IOException {
        client.queryRows("SET IntervalStyle = sql_standard");
        assertThat(client.queryRows("SELECT '{NULL, -1 2:00:00}'::text[]::interval[]"))
                .containsExactly("{NULL,\"-1 2:00:00\"}");
    }

    @Test
    void constantTextFollowsTheStyle() throws IOException {
        client.queryRows("SET IntervalStyle = sql_standard");
        assertThat(client.queryRows("SELECT extract(epoch FROM '-1 2:00:00'::text::interval)::int"))
                .containsExactly("-93600");
    }
}
