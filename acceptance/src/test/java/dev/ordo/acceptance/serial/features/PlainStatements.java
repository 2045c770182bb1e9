package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.READ;
import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.List;

/** Queries and updates of a small table: by key, by range, through an index, through a view, and with aggregates. */
final class PlainStatements implements Feature {
    static final int ACCOUNT_COUNT = 10;

    @Override
    public String createSchema(Choices choices) {
        return """
                CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0), branch int, code int UNIQUE);
                CREATE INDEX ON accounts (branch);
                INSERT INTO accounts SELECT n, n * 50, mod(n, 3), n FROM generate_series(1, %d) n;
                CREATE VIEW large_accounts AS SELECT id, branch FROM accounts WHERE id > 3;
                """.formatted(ACCOUNT_COUNT);
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        return List.of(choices.isChosen(50) ? createQuery(choices) : createUpdate(choices));
    }

    @Override
    public int getWeight() {
        return 30;
    }

    /** Returns a query that permits a locking clause. */
    static Statement createRowQuery(Choices choices) {
        int id = choices.chooseNumber(ACCOUNT_COUNT);
        return READ.createStatement(
                choices.chooseOne(
                        "SELECT * FROM accounts WHERE id = $1",
                        "SELECT balance FROM accounts WHERE id = $1",
                        "SELECT branch FROM accounts WHERE id = $1",
                        "SELECT id, balance FROM accounts WHERE code = $1",
                        "SELECT id FROM accounts WHERE branch = $1 % 4 ORDER BY id",
                        "SELECT id FROM accounts WHERE id BETWEEN $1 AND $1 + 2 ORDER BY id",
                        "SELECT id FROM accounts WHERE id <= $1 ORDER BY id DESC LIMIT 2",
                        "SELECT id FROM accounts WHERE id <> $1 ORDER BY balance, id LIMIT 2"),
                id);
    }

    static Statement createQuery(Choices choices) {
        if (choices.isChosen(70)) {
            return createRowQuery(choices);
        }
        return READ.createStatement(choices.chooseOne(
                "SELECT count(*), sum(balance) FROM accounts",
                "SELECT branch, count(*) FROM accounts GROUP BY branch ORDER BY branch",
                "SELECT * FROM large_accounts ORDER BY id"));
    }

    static Statement createUpdate(Choices choices) {
        return WRITE.createStatement(
                choices.chooseOne(
                        "UPDATE accounts SET balance = (balance * 3 + $2) % 1000 WHERE id = $1",
                        "UPDATE accounts SET balance = balance + $2 WHERE id = $1 RETURNING balance",
                        "UPDATE accounts SET balance = balance - $2 WHERE id = $1",
                        "UPDATE accounts SET balance = balance - $2 WHERE id = $1 AND balance >= $2",
                        "UPDATE accounts SET branch = $2 % 4 WHERE id = $1 RETURNING *",
                        "UPDATE accounts SET code = $2 % 16 WHERE id = $1",
                        "UPDATE accounts SET balance = balance + $2 % 7 WHERE branch = $1 % 4",
                        "UPDATE accounts SET balance = (SELECT sum(balance) + $2 FROM accounts) % 1000 WHERE id = $1",
                        "DELETE FROM accounts WHERE id = $1 AND (balance + $2) % 3 = 0",
                        "INSERT INTO accounts VALUES ($1, $2, 0) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1",
                        "INSERT INTO accounts VALUES ($1, $2, 1) ON CONFLICT DO NOTHING"),
                choices.chooseNumber(ACCOUNT_COUNT),
                choices.chooseNumber(300));
    }
}
