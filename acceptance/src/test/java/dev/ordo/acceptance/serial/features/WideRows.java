package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.READ;
import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.List;

/** Counters beside a large value, of which concurrent transactions change different columns. */
final class WideRows implements Feature {
    @Override
    public String createSchema(Choices choices) {
        return """
                CREATE TABLE documents (id int PRIMARY KEY, view_count int, body text, rating int);
                INSERT INTO documents SELECT n, 0, repeat(md5(n::text), 200) FROM generate_series(1, 2) n;
                """;
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        int id = choices.chooseNumber(2);
        if (choices.isChosen(25)) {
            return List.of(
                    READ.createStatement("SELECT view_count, md5(body), rating FROM documents WHERE id = $1", id));
        }
        String sql = choices.chooseOne(
                "UPDATE documents SET view_count = view_count + $2 WHERE id = $1",
                "UPDATE documents SET rating = nullif($2 % 3, 0) WHERE id = $1",
                "UPDATE documents SET body = repeat(md5(view_count::text), $2) WHERE id = $1",
                "DELETE FROM documents WHERE id = $1 AND $2 < 60",
                "INSERT INTO documents VALUES ($1, 0, repeat('text', $2 * 5)) ON CONFLICT (id) DO UPDATE SET view_count = 0");
        return List.of(WRITE.createStatement(sql, id, choices.chooseNumber(300)));
    }
}
