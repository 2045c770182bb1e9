package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.COMMAND;
import static dev.ordo.acceptance.serial.features.Statement.Kind.READ;
import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.List;

/** New tables and overloads hide the objects that concurrent statements use, without changing those. */
final class NameResolution implements Feature {
    @Override
    public String createSchema(Choices choices) {
        return """
                CREATE SCHEMA %1$s_base;
                CREATE TABLE %1$s_base.fees (amount int);
                CREATE FUNCTION %1$s_base.get_fee(bigint) RETURNS int LANGUAGE sql STABLE AS 'SELECT 1';
                """.formatted(choices.getSchemaName());
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        String schema = choices.getSchemaName();
        if (choices.isChosen(25)) {
            String function = choices.chooseOne(schema + ".get_fee(bigint)", schema + "_base.get_fee(int)");
            return List.of(COMMAND.createStatement(choices.chooseOne(
                    "CREATE TABLE IF NOT EXISTS fees (amount int)",
                    "DROP TABLE IF EXISTS %s.fees".formatted(schema),
                    "CREATE OR REPLACE FUNCTION %s RETURNS int LANGUAGE sql STABLE AS 'SELECT %d'"
                            .formatted(function, choices.chooseNumber(99)),
                    "DROP FUNCTION IF EXISTS " + function)));
        }
        int number = choices.chooseNumber(9);
        return List.of(choices.chooseOne(
                WRITE.createStatement("INSERT INTO fees VALUES (get_fee($1)) RETURNING amount", number),
                // initcap prevents a replay.
                WRITE.createStatement("INSERT INTO fees VALUES (initcap(to_char(get_fee($1), '99'))::int)", number),
                READ.createStatement("SELECT count(*), sum(amount), get_fee($1) FROM fees", number)));
    }
}
