package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.READ;
import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.List;

/** Claims with SKIP LOCKED, mostly short batches, beside transactions that add, change and remove their matches. */
final class JobQueues implements Feature {
    private static final int JOB_COUNT = 12;

    @Override
    public String createSchema(Choices choices) {
        return """
                CREATE TABLE jobs (id int PRIMARY KEY, state int, attempt_count int DEFAULT 0);
                INSERT INTO jobs SELECT n, mod(n, 3) + 1 FROM generate_series(1, %d) n;
                """.formatted(JOB_COUNT) + choices.chooseOne("", "CREATE INDEX ON jobs (state, id);\n");
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        int state = choices.chooseNumber(3);
        String updateSql = choices.chooseOne(
                "UPDATE jobs SET state = $2, attempt_count = attempt_count + 1 WHERE id = $1",
                "INSERT INTO jobs VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET attempt_count = jobs.attempt_count + 1",
                "DELETE FROM jobs WHERE id = $1 AND state = $2");
        Statement update = WRITE.createStatement(updateSql, choices.chooseNumber(JOB_COUNT), state);
        String claimSql = "SELECT '%s', * FROM jobs WHERE state = $1 ORDER BY id LIMIT %d FOR UPDATE SKIP LOCKED"
                .formatted(Statement.OPTIONAL_ROW, choices.chooseOne(1, 3, JOB_COUNT));
        return choices.isChosen(50)
                ? List.of(update)
                : List.of(READ.createStatement(claimSql, choices.chooseNumber(3)), update);
    }

    @Override
    public int getWeight() {
        return 20;
    }
}
