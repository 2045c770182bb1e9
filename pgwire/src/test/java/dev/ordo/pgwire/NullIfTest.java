package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.sql.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class NullIfTest extends ServerFixture {
    @Test
    void createTableAsStoresValuesOfItsColumnType() throws IOException {
        client.queryRows("CREATE TABLE days AS SELECT nullif(date '2024-01-31', now()) AS day");
        assertThat(client.queryRows("SELECT day::date FROM days")).containsExactly("2024-01-31");
    }

    @Test
    void viewKeepsTheTypeOfTheFirstArgument() throws IOException {
        List<String> rows = client.queryRows("CREATE VIEW days AS SELECT nullif(date '2024-01-31', now()); TABLE days");
        ExpectedFailure.assertStillFails(
                "2024-01-31 00:00:00", () -> assertThat(rows).containsExactly("2024-01-31"));
    }
}
