package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.READ;
import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.List;

/** Ties, float sums and {@code ctid}, in statements whose results are fixed if each subquery gives one result. */
final class Duplicates implements Feature {
    @Override
    public String createSchema(Choices choices) {
        return """
                CREATE TABLE scans (id int PRIMARY KEY, ticket int, gate int, amount float8);
                CREATE INDEX ON scans (ticket, amount);
                """;
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        int ticket = choices.chooseNumber(3);
        return switch (choices.chooseNumber(10)) {
            case 1 -> createDeduplication(choices);
            case 2 -> List.of(READ.createStatement("""
                    WITH totals AS (SELECT ticket, sum(amount) AS total FROM scans GROUP BY ticket)
                    SELECT a.ticket, b.ticket FROM totals a FULL JOIN totals b USING (ticket, total) ORDER BY 1, 2"""));
            case 3 -> List.of(WRITE.createStatement("""
                    DELETE FROM scans WHERE ctid IN
                      (SELECT ctid FROM scans WHERE ticket = $1 ORDER BY amount, id LIMIT 1)""", ticket));
            default ->
                List.of(WRITE.createStatement(
                        "INSERT INTO scans VALUES ($1, $2, 1, %s) ON CONFLICT DO NOTHING"
                                .formatted(choices.chooseOne("0.1", "1e16", "-1e16")),
                        choices.chooseNumber(100),
                        ticket));
        };
    }

    /** Any row of a ticket may remain, so the second statement makes the candidates equal. */
    private static List<Statement> createDeduplication(Choices choices) {
        String rankedRows =
                "SELECT id, ticket, ctid AS row_id, row_number() OVER (PARTITION BY ticket ORDER BY gate) AS rank FROM scans";
        String sql = choices.chooseOne(
                "DELETE FROM scans WHERE (ticket, id) IN (SELECT ticket, id FROM (%s) ranked WHERE rank > 1)",
                "DELETE FROM scans WHERE ctid IN (SELECT row_id FROM (%s) ranked WHERE rank > 1)",
                "DELETE FROM scans USING (%s) ranked WHERE scans.id = ranked.id AND rank > 1");
        return List.of(
                WRITE.createStatement(sql.formatted(rankedRows)),
                WRITE.createStatement("UPDATE scans SET id = -ticket, amount = 1"));
    }
}
