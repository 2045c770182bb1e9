package dev.ordo.pgwire.portal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.pgwire.testkit.ServerFixture;
import java.io.IOException;
import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallableStatementTest extends ServerFixture {
    @ParameterizedTest
    @ValueSource(strings = {"{? = call add_one(?)}", "CALL increment(?, ?)"})
    void returnsAnOutParameter(String text) throws IOException, SQLException {
        client.queryRows("CREATE FUNCTION add_one(n int) RETURNS int LANGUAGE sql AS 'SELECT n + 1'");
        client.queryRows(
                "CREATE PROCEDURE increment(OUT result int, n int) LANGUAGE sql AS 'UPDATE seats SET sold = n + 1 RETURNING sold'");
        try (Connection connection = server.connectJdbc("");
                CallableStatement call = connection.prepareCall(text)) {
            call.registerOutParameter(1, Types.INTEGER);
            call.setInt(2, 6);
            call.execute();
            assertThat(call.getInt(1)).isEqualTo(7);
        }
    }
}
