package dev.ordo.sql.analyzer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.ordo.sql.TestDatabase;
import dev.ordo.sql.error.SqlException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParameterTypesTest {
    private final TestDatabase database = new TestDatabase();

    @BeforeEach
    void createEvents() {
        database.execute(
                "CREATE TABLE events (day date, moment timestamp, small int, large bigint, code varchar(9), note text)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO events VALUES ($1, $1)",
                "INSERT INTO events VALUES ($1, $1), ($1, NULL)",
                "INSERT INTO events VALUES ($1, $1::timestamp)",
                "INSERT INTO events SELECT $1, $1",
                "UPDATE events SET day = $1, moment = $1",
                "UPDATE events SET (day, moment) = ($1, $1)",
                "SELECT FROM events WHERE $1 IN (day, moment)",
                "SELECT FROM events WHERE (day, moment) = ($1, $1)"
            })
    void refusesParameterOfTwoTypes(String statement) {
        assertThatExceptionOfType(SqlException.class)
                .isThrownBy(() -> database.execute(statement, "2027-01-08 17:30"))
                .extracting(SqlException::code)
                .isEqualTo("42P08");
    }

    @Test
    void acceptsUsesThatKeepTheValue() {
        assertThat(database.query(
                        "INSERT INTO events VALUES ($1::timestamp, $1, $2, $2, $3, $3) RETURNING *",
                        "2027-01-08 17:30",
                        "7",
                        "x"))
                .containsExactly("2027-01-08|2027-01-08 17:30:00|7|7|x|x");
    }
}
