package dev.ordo.transaction.replay;

import java.util.List;
import java.util.Locale;

/** A shop's checkout in several forms. Each function takes an order id, a customer and an array of legs. */
enum Checkouts {
    /** A guarded increment, of which only the price leaves the row. */
    GUARDED("""
            UPDATE legs SET sold = sold + 1 WHERE id = leg AND sold < capacity RETURNING price INTO STRICT fare;
            INSERT INTO tickets (order_id, leg_id, price) VALUES (new_id, leg, fare * rate);"""),
    /** The counter becomes the seat number, which is part of a unique key. */
    NUMBERED("""
            UPDATE legs SET sold = sold + 1 WHERE id = leg AND sold < capacity RETURNING price, sold INTO STRICT fare, number;
            INSERT INTO seats VALUES (leg, number, new_id, 'coach ' || number / 80);"""),
    /** The function reads the counter, decides, and writes an absolute value. */
    SELECTED("""
            SELECT * INTO STRICT found_leg FROM legs WHERE id = leg FOR UPDATE;
            IF found_leg.sold >= found_leg.capacity THEN RAISE no_data_found; END IF;
            UPDATE legs SET sold = found_leg.sold + 1 WHERE id = leg;
            fare = found_leg.price;
            INSERT INTO tickets (order_id, leg_id, price) VALUES (new_id, leg, fare * rate);"""),
    /** The price rises with the counter, so that the tickets, the payment and the result depend on it. */
    PRICED("""
            UPDATE legs SET sold = sold + 1 WHERE id = leg AND sold < capacity RETURNING price + sold % 50 INTO STRICT fare;
            INSERT INTO tickets (order_id, leg_id, price) VALUES (new_id, leg, fare * rate);"""),
    /** Triggers add each sale to a total, and copy that row into the audit table. */
    TOTALED("""
            UPDATE legs SET sold = sold + 1 WHERE id = leg AND sold < capacity RETURNING price INTO STRICT fare;
            INSERT INTO revenues (leg_id, amount) VALUES (leg, fare);"""),
    /** As in TPC-C's new-order, a counter of a district gives the keys of a row and of its children. */
    SEQUENCED("""
            IF number IS NULL THEN
                SELECT next_no INTO number FROM districts WHERE id = buyer % 10;
                UPDATE districts SET next_no = number + 1 WHERE id = buyer % 10;
                INSERT INTO invoices VALUES (buyer % 10, number, buyer);
            END IF;
            UPDATE legs SET sold = sold + 1 WHERE id = leg AND sold < capacity RETURNING price INTO STRICT fare;
            INSERT INTO invoice_lines VALUES (buyer % 10, number, leg, fare);"""),
    /** A journey checks and increments a range of legs. */
    RANGED("""
            SELECT min(capacity - sold), max(price) INTO number, fare FROM legs WHERE id BETWEEN leg AND leg + 2;
            IF number < 1 THEN RAISE no_data_found; END IF;
            UPDATE legs SET sold = sold + 1 WHERE id >= leg AND id < leg + 1;
            INSERT INTO tickets (order_id, leg_id, price) VALUES (new_id, leg, fare * rate);"""),
    /** The control flow depends on the counter's exact value, which needs a full replay. */
    BRANCHED("""
            UPDATE legs SET sold = sold + 1 WHERE id = leg AND sold < capacity RETURNING price, sold INTO STRICT fare, number;
            FOR seat IN number..number LOOP
                INSERT INTO tickets (order_id, leg_id, price) VALUES (new_id, leg, fare * rate);
            END LOOP;""");

    private static final String SCHEMA = """
            CREATE TABLE customers (id int PRIMARY KEY, email text NOT NULL UNIQUE, points int NOT NULL DEFAULT 0,
                discount numeric(4,2) NOT NULL DEFAULT 0.1);
            CREATE TABLE legs (id int PRIMARY KEY, capacity int NOT NULL, sold int NOT NULL DEFAULT 0,
                price numeric(10,2) NOT NULL, updated_at timestamptz, CHECK (sold <= capacity));
            CREATE TABLE orders (id bigint PRIMARY KEY, customer_id int NOT NULL REFERENCES customers,
                reference text NOT NULL UNIQUE, created_at timestamptz NOT NULL DEFAULT now(), status text NOT NULL);
            CREATE INDEX ON orders (customer_id);
            CREATE INDEX ON orders (created_at);
            CREATE TABLE tickets (id bigserial PRIMARY KEY, order_id bigint NOT NULL REFERENCES orders,
                leg_id int NOT NULL REFERENCES legs, barcode uuid NOT NULL UNIQUE DEFAULT gen_random_uuid(),
                passenger text NOT NULL DEFAULT 'passenger', price numeric(10,2) NOT NULL);
            CREATE INDEX ON tickets (order_id);
            CREATE INDEX ON tickets (leg_id);
            CREATE TABLE payments (id bigserial PRIMARY KEY, order_id bigint NOT NULL REFERENCES orders,
                amount numeric(10,2) NOT NULL, details jsonb);
            CREATE INDEX ON payments (order_id);
            CREATE TABLE audit (id bigserial PRIMARY KEY, changed_at timestamptz, table_name text, new_row jsonb);
            CREATE TABLE seats (leg_id int REFERENCES legs, no int, order_id bigint REFERENCES orders, coach text,
                PRIMARY KEY (order_id, leg_id), UNIQUE (leg_id, no));
            CREATE TABLE districts (id int PRIMARY KEY, next_no int NOT NULL DEFAULT 1000, revenue numeric(14,2) DEFAULT 0);
            CREATE TABLE invoices (district_id int REFERENCES districts, no int, customer_id int, PRIMARY KEY (district_id, no));
            CREATE INDEX ON invoices (customer_id);
            CREATE TABLE invoice_lines (district_id int, no int, leg_id int, amount numeric(10,2),
                PRIMARY KEY (district_id, no, leg_id), FOREIGN KEY (district_id, no) REFERENCES invoices);
            CREATE TABLE revenues (id bigserial PRIMARY KEY, leg_id int REFERENCES legs, amount numeric(10,2));
            CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO audit VALUES (DEFAULT, now(), TG_TABLE_NAME, to_jsonb(NEW)); RETURN NULL; END';
            CREATE TRIGGER audit AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION record_change();
            CREATE TRIGGER audit AFTER UPDATE OF revenue ON districts FOR EACH ROW EXECUTE FUNCTION record_change();
            CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at = now(); RETURN NEW; END';
            CREATE TRIGGER updated_at BEFORE UPDATE ON legs FOR EACH ROW EXECUTE FUNCTION set_updated_at();
            CREATE FUNCTION add_revenue() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN UPDATE districts SET revenue = revenue + NEW.amount WHERE id = NEW.leg_id % 10; RETURN NULL; END';
            CREATE TRIGGER total AFTER INSERT ON revenues FOR EACH ROW EXECUTE FUNCTION add_revenue();
            INSERT INTO districts (id) SELECT generate_series(0, 9);
            INSERT INTO customers (id, email) SELECT i, i || '@example.org' FROM generate_series(0, ROW_COUNT) i;
            INSERT INTO legs (id, capacity, price) SELECT i, 100000000, 20 FROM generate_series(0, ROW_COUNT) i""";

    private final String saleOfLeg;

    Checkouts(String saleOfLeg) {
        this.saleOfLeg = saleOfLeg;
    }

    /** Returns the statements that create the tables, with the customers and legs from 0 to rowCount. */
    static List<String> listSchemaStatements(int rowCount) {
        return List.of(SCHEMA.replace("ROW_COUNT", String.valueOf(rowCount)).split(";\n", -1));
    }

    String getCall() {
        return "SELECT %s($1, $2, ARRAY[$3::int, $4::int, $5::int])".formatted(name().toLowerCase(Locale.ROOT));
    }

    String getDefinition() {
        return """
                CREATE FUNCTION %s(new_id bigint, buyer int, leg_ids int[]) RETURNS numeric LANGUAGE plpgsql AS $$
                DECLARE rate numeric; fare numeric; total numeric = 0; leg int; number int; found_leg legs;
                BEGIN
                    SELECT 1 - discount INTO STRICT rate FROM customers WHERE id = buyer;
                    INSERT INTO orders (id, customer_id, reference, status) VALUES (new_id, buyer, reverse(new_id::text), 'paid');
                    FOREACH leg IN ARRAY leg_ids LOOP
                        %s
                        total = total + fare * rate;
                    END LOOP;
                    INSERT INTO payments (order_id, amount, details) VALUES (new_id, total, '{"method": "card"}');
                    UPDATE customers SET points = points + 1 WHERE id = buyer;
                    RETURN total;
                END $$""".formatted(name().toLowerCase(Locale.ROOT), saleOfLeg);
    }
}
