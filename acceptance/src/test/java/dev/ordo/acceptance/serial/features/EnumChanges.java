package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.COMMAND;
import static dev.ordo.acceptance.serial.features.Statement.Kind.READ;
import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.List;

/** The labels of an enum, and the names of two columns, are exchanged under statements that use them. */
final class EnumChanges implements Feature {
    @Override
    public String createSchema(Choices choices) {
        return """
                CREATE TYPE tier AS ENUM ('gold', 'silver');
                CREATE TABLE members (id int PRIMARY KEY, tier tier, miles int DEFAULT 0, trips int DEFAULT 0);
                INSERT INTO members VALUES (1, 'gold'), (2, 'silver'), (3, NULL);
                """;
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        int id = choices.chooseNumber(3);
        return switch (choices.chooseNumber(12)) {
            case 1 -> exchangeNames("ALTER TYPE tier RENAME VALUE '%s' TO '%s'", "gold", "silver");
            case 2 -> exchangeNames("ALTER TABLE members RENAME %s TO %s", "miles", "trips");
            default ->
                List.of(choices.chooseOne(
                        WRITE.createStatement(
                                "UPDATE members SET tier = '%s'::text::tier WHERE id = $1"
                                        .formatted(choices.chooseOne("gold", "silver")),
                                id),
                        WRITE.createStatement("UPDATE members SET miles = miles + 1 WHERE id = $1", id),
                        READ.createStatement("SELECT tier, miles FROM members WHERE id = $1", id)));
        };
    }

    private static List<Statement> exchangeNames(String template, String first, String second) {
        return List.of(
                COMMAND.createStatement(template.formatted(first, "spare")),
                COMMAND.createStatement(template.formatted(second, first)),
                COMMAND.createStatement(template.formatted("spare", second)));
    }
}
