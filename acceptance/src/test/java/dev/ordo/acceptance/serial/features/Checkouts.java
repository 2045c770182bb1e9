package dev.ordo.acceptance.serial.features;

import static dev.ordo.acceptance.serial.features.Statement.Kind.MARKED_WRITE;
import static dev.ordo.acceptance.serial.features.Statement.Kind.READ;
import static dev.ordo.acceptance.serial.features.Statement.Kind.WRITE;

import java.util.List;

/** A shop with hot stock rows, foreign keys and a random set of triggers, and the checkouts that such shops write. */
final class Checkouts implements Feature {
    static final int STOCK_COUNT = 3;
    static final int CUSTOMER_COUNT = 6;

    private static final String ROUTINES = """
            CREATE FUNCTION increment_revision() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN new.revision := old.revision + 1; RETURN new; END $$;
            CREATE FUNCTION skip_update() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN IF new.sold = 13 THEN RETURN NULL; END IF; RETURN new; END $$;
            CREATE FUNCTION audit_stock() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN INSERT INTO audit VALUES (new.id, new.sold - old.sold); RETURN NULL; END $$;
            CREATE FUNCTION add_line_to_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                UPDATE orders SET total = total + new.quantity * (SELECT price FROM stock WHERE id = new.stock_id) WHERE id = new.order_id;
                RETURN NULL; END $$;
            CREATE FUNCTION award_point() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN UPDATE customers SET points = points + 1 WHERE id = new.customer_id; RETURN new; END $$;
            CREATE FUNCTION audit_total_sold() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN INSERT INTO audit SELECT 0, sum(sold) FROM stock; RETURN NULL; END $$;
            CREATE FUNCTION get_price(item int) RETURNS int LANGUAGE sql STABLE AS 'SELECT price FROM stock WHERE id = item';
            CREATE FUNCTION take_stock(item int, amount int) RETURNS int LANGUAGE sql AS
                'UPDATE stock SET sold = sold + amount WHERE id = item AND sold + amount <= capacity RETURNING sold';
            CREATE FUNCTION insert_order(marker int, item int, buyer int, amount int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                INSERT INTO orders VALUES (marker, buyer);
                INSERT INTO order_lines VALUES (marker, item, amount);
                INSERT INTO markers VALUES (marker);
                RETURN amount * get_price(item); END $$;
            CREATE FUNCTION sell_if_available(marker int, item int, buyer int, amount int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                UPDATE stock SET sold = sold + amount WHERE id = item AND sold + amount <= capacity;
                IF NOT FOUND THEN RETURN -1; END IF;
                RETURN insert_order(marker, item, buyer, amount); END $$;
            CREATE FUNCTION sell_after_lock(marker int, item int, buyer int, amount int) RETURNS int LANGUAGE plpgsql AS $$
                DECLARE locked record; BEGIN
                SELECT sold, remaining INTO STRICT locked FROM stock WHERE id = item FOR UPDATE;
                IF locked.remaining < amount THEN RAISE EXCEPTION 'sold out'; END IF;
                PERFORM insert_order(marker, item, buyer, amount);
                UPDATE stock SET sold = locked.sold + amount WHERE id = item;
                RETURN locked.sold; END $$;
            CREATE FUNCTION sell_with_handler(marker int, item int, buyer int, amount int) RETURNS int LANGUAGE plpgsql AS $$
                DECLARE charge int; BEGIN
                charge := insert_order(marker, item, buyer, amount);
                UPDATE stock SET sold = sold + amount WHERE id = item;
                RETURN charge;
                EXCEPTION WHEN check_violation THEN RETURN -charge; END $$;
            """;

    private static final List<String> OPTIONAL_OBJECTS = List.of(
            "TRIGGER increment_revision BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION increment_revision()",
            "TRIGGER skip_update BEFORE UPDATE OF sold ON stock FOR EACH ROW EXECUTE FUNCTION skip_update()",
            "TRIGGER audit_stock AFTER UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION audit_stock()",
            "TRIGGER audit_some_stock AFTER UPDATE ON stock FOR EACH ROW WHEN (new.sold % 3 = 0) EXECUTE FUNCTION audit_stock()",
            "TRIGGER add_line_to_total AFTER INSERT ON order_lines FOR EACH ROW EXECUTE FUNCTION add_line_to_total()",
            "TRIGGER award_point BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION award_point()",
            "TRIGGER audit_total_sold AFTER INSERT ON orders FOR EACH STATEMENT EXECUTE FUNCTION audit_total_sold()",
            "INDEX ON stock (sold)",
            "INDEX ON stock (id) WHERE sold < 20");

    @Override
    public String createSchema(Choices choices) {
        String action = choices.chooseOne("CASCADE", "SET NULL", "CASCADE DEFERRABLE INITIALLY DEFERRED");
        var schema = new StringBuilder(createTables(action)).append(ROUTINES);
        for (String definition : OPTIONAL_OBJECTS) {
            if (choices.isChosen(35)) {
                schema.append("CREATE ").append(definition).append(";\n");
            }
        }
        return schema.toString();
    }

    @Override
    public List<Statement> createStep(Choices choices) {
        int stockId = choices.chooseNumber(STOCK_COUNT);
        int customerId = choices.chooseNumber(CUSTOMER_COUNT);
        return switch (choices.chooseNumber(8)) {
            case 1 -> {
                int orderId = choices.allocateMarker();
                yield List.of(
                        WRITE.createStatement(
                                "UPDATE stock SET sold = sold + 1 WHERE id = $1 AND sold < capacity", stockId),
                        WRITE.createStatement("INSERT INTO orders VALUES ($1, $2)", orderId, customerId),
                        WRITE.createStatement("INSERT INTO order_lines VALUES ($1, $2, 1)", orderId, stockId));
            }
            case 2, 3 -> List.of(WRITE.createStatement(chooseAdministration(choices), stockId, customerId));
            case 4 ->
                List.of(choices.chooseOne(
                        READ.createStatement("SELECT * FROM stock WHERE id = $1", stockId),
                        READ.createStatement("SELECT id FROM stock WHERE sold < 20 ORDER BY id"),
                        READ.createStatement("""
                            SELECT id, total, quantity FROM orders JOIN order_lines ON order_id = id
                            WHERE customer_id = $1 ORDER BY id DESC, stock_id LIMIT 3""", customerId)));
            default ->
                List.of(createCall(
                        choices, choices.chooseOne("sell_if_available", "sell_after_lock", "sell_with_handler")));
        };
    }

    @Override
    public int getWeight() {
        return 50;
    }

    /** Calls a function with the parameters {@code (marker, item, buyer, amount)}. */
    static Statement createCall(Choices choices, String functionName) {
        return MARKED_WRITE.createStatement(
                "SELECT " + functionName + "($1, $2, $3, $4)" + (choices.isChosen(20) ? " >= 0" : ""),
                choices.allocateMarker(),
                choices.chooseNumber(STOCK_COUNT),
                choices.chooseNumber(CUSTOMER_COUNT),
                choices.chooseNumber(4));
    }

    private static String createTables(String deleteAction) {
        return """
                CREATE TABLE stock (id int PRIMARY KEY, sold int NOT NULL DEFAULT 0, capacity int NOT NULL DEFAULT 40,
                    price int DEFAULT 5, revision int NOT NULL DEFAULT 0, remaining int GENERATED ALWAYS AS (capacity - sold) STORED,
                    CHECK (sold BETWEEN 0 AND capacity));
                CREATE TABLE customers (id int PRIMARY KEY, points int DEFAULT 0);
                CREATE TABLE orders (id int PRIMARY KEY, customer_id int REFERENCES customers ON DELETE %s, total int DEFAULT 0);
                CREATE INDEX ON orders (customer_id);
                CREATE TABLE order_lines (order_id int REFERENCES orders ON DELETE CASCADE, stock_id int REFERENCES stock,
                    quantity int, PRIMARY KEY (order_id, stock_id));
                CREATE TABLE audit (subject int, value int);
                INSERT INTO stock SELECT generate_series(1, %d);
                INSERT INTO customers SELECT generate_series(1, %d);
                """.formatted(deleteAction, STOCK_COUNT, CUSTOMER_COUNT);
    }

    private static String chooseAdministration(Choices choices) {
        return choices.chooseOne(
                "UPDATE stock SET sold = $2 WHERE id = $1 AND remaining < 4",
                "UPDATE stock SET sold = sold / $2 WHERE id = $1",
                "UPDATE stock SET price = nullif($2, 6) WHERE id = $1",
                "UPDATE stock SET capacity = 30 + $2 * 3 WHERE id = $1",
                "DELETE FROM orders WHERE customer_id = $2 AND id % 3 < $1",
                "DELETE FROM customers WHERE id = $2 AND $1 = 1",
                "INSERT INTO customers VALUES ($2, $1) ON CONFLICT (id) DO UPDATE SET points = excluded.points",
                "INSERT INTO customers SELECT generate_series($1, $2) ON CONFLICT DO NOTHING");
    }
}
