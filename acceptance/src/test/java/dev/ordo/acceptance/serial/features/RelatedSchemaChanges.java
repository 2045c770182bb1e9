package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.COMMAND;
import static dev.ordo.acceptance.serial.features.Statement.Kind.MAINTENANCE;

import java.util.List;

/** DDL that changes what the concurrent statements of other features do. */
final class RelatedSchemaChanges implements Feature {
    @Override
    public List<Statement> createStep(Choices choices) {
        if (choices.isChosen(15)) {
            return List.of(MAINTENANCE.createStatement(choices.chooseOne(
                    "CREATE INDEX IF NOT EXISTS online_index ON accounts (balance)",
                    "DROP INDEX IF EXISTS online_index")));
        }
        int number = choices.chooseNumber(9);
        return List.of(COMMAND.createStatement(choices.chooseOne(
                "ALTER TABLE accounts ADD COLUMN IF NOT EXISTS rank int DEFAULT " + number,
                "ALTER TABLE accounts DROP COLUMN IF EXISTS rank",
                "ALTER TABLE accounts ALTER balance TYPE "
                        + choices.chooseOne("int", "bigint", "int USING balance / 2"),
                "ALTER TABLE stock ADD COLUMN IF NOT EXISTS weight int DEFAULT " + number,
                "ALTER TABLE stock DROP COLUMN IF EXISTS weight",
                "ALTER TABLE stock DROP CONSTRAINT IF EXISTS quota, ADD CONSTRAINT quota CHECK (sold <> %d)"
                        .formatted(number * 4),
                "ALTER TABLE customers ALTER points SET DEFAULT " + number,
                "CREATE INDEX IF NOT EXISTS points_index ON customers (points)",
                "DROP INDEX IF EXISTS points_index",
                "CREATE OR REPLACE TRIGGER added_trigger BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION increment_revision()",
                "DROP TRIGGER IF EXISTS added_trigger ON stock",
                "CREATE OR REPLACE VIEW large_accounts AS SELECT id, branch FROM accounts WHERE id > " + number,
                "CREATE OR REPLACE FUNCTION get_price(item int) RETURNS int LANGUAGE sql STABLE AS 'SELECT price + %d FROM stock WHERE id = item'"
                        .formatted(number),
                "TRUNCATE audit")));
    }

    @Override
    public int getWeight() {
        return 4;
    }
}
