package dev.ordo.statemachine.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.statemachine.message.BufferedResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestResultTest {
    private static String formatResult(SqlType type, Object value) {
        return RequestResult.of(
                        0,
                        new BufferedResult(
                                List.of(new ResultColumn("answer", type)),
                                List.<Object[]>of(new Object[] {value}),
                                1,
                                "SELECT 1"))
                .text();
    }

    @Test
    void truncatesALongValue() {
        assertThat(formatResult(Types.TEXT, "x".repeat(1000))).hasSize(128).endsWith("...");
    }

    @Test
    void showsOnlyValuesWhoseTextNeedsNoSession() {
        assertThat(formatResult(Types.JSONB, new Jsonb(List.of("sold")))).isEqualTo("[\"sold\"]");
        assertThat(formatResult(Types.INT8, 7L)).isEqualTo("7");
        assertThat(formatResult(Types.TIMESTAMPTZ, 7L)).isEqualTo("?");
    }
}
