package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.BLOCK_COMMAND;
import static dev.ordo.acceptance.serial.features.Statement.Kind.COMMAND;

import java.util.List;

/** A role uses a table while its privileges are granted and revoked, directly and through a group. */
final class Privileges implements Feature {
    @Override
    public String createSchema(Choices choices) {
        return """
                CREATE ROLE %1$s_clerk;
                CREATE ROLE %1$s_staff;
                GRANT USAGE ON SCHEMA %1$s TO %1$s_clerk, %1$s_staff;
                GRANT ALL ON accounts TO %1$s_clerk, %1$s_staff;
                """.formatted(choices.getSchemaName());
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        String clerk = choices.getSchemaName() + "_clerk";
        if (choices.isChosen(25)) {
            String privilege =
                    choices.chooseOne("SELECT ON accounts", "UPDATE ON accounts", choices.getSchemaName() + "_staff");
            return List.of(COMMAND.createStatement(
                    choices.chooseOne("GRANT %s TO %s", "REVOKE %s FROM %s").formatted(privilege, clerk)));
        }
        return List.of(
                BLOCK_COMMAND.createStatement("SET LOCAL ROLE " + clerk),
                choices.isChosen(40) ? PlainStatements.createRowQuery(choices) : PlainStatements.createUpdate(choices),
                BLOCK_COMMAND.createStatement("SET LOCAL ROLE NONE"));
    }
}
