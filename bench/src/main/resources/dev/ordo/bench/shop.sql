-- Schema of the checkout workload. docs/guides/benchmark.md gives the row counts and the traffic.
CREATE TABLE customers (id int PRIMARY KEY, email text NOT NULL UNIQUE, points int NOT NULL DEFAULT 0, discount numeric(4,2) NOT NULL DEFAULT 0.1);
CREATE TABLE legs (id int PRIMARY KEY, capacity int NOT NULL, sold int NOT NULL DEFAULT 0, price numeric(10,2) NOT NULL, updated_at timestamptz,
    CHECK (sold <= capacity));
CREATE TABLE orders (id bigint PRIMARY KEY, customer_id int NOT NULL REFERENCES customers, reference text NOT NULL UNIQUE,
    created_at timestamptz NOT NULL DEFAULT now(), status text NOT NULL);
CREATE INDEX ON orders (customer_id);
CREATE INDEX ON orders (created_at);
CREATE TABLE tickets (id bigserial PRIMARY KEY, order_id bigint NOT NULL REFERENCES orders, leg_id int NOT NULL REFERENCES legs,
    barcode uuid NOT NULL UNIQUE DEFAULT gen_random_uuid(), passenger text NOT NULL, price numeric(10,2) NOT NULL);
CREATE INDEX ON tickets (order_id);
CREATE INDEX ON tickets (leg_id);
CREATE TABLE payments (id bigserial PRIMARY KEY, order_id bigint NOT NULL REFERENCES orders, amount numeric(10,2) NOT NULL, details jsonb);
CREATE INDEX ON payments (order_id);
CREATE TABLE audit (id bigserial PRIMARY KEY, changed_at timestamptz, table_name text, new_row jsonb);
CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO audit VALUES (DEFAULT, now(), TG_TABLE_NAME, to_jsonb(NEW)); RETURN NULL; END $$;
CREATE TRIGGER audit AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION record_change();
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at = now(); RETURN NEW; END $$;
CREATE TRIGGER updated_at BEFORE UPDATE ON legs FOR EACH ROW EXECUTE FUNCTION set_updated_at();
CREATE FUNCTION create_order(new_order_id bigint, buyer_id int, leg_ids int[]) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE buyer_discount numeric; leg_price numeric; total numeric = 0; current_leg_id int;
BEGIN
  SELECT discount INTO STRICT buyer_discount FROM customers WHERE id = buyer_id;
  INSERT INTO orders (id, customer_id, reference, status) VALUES (new_order_id, buyer_id, reverse(new_order_id::text), 'paid');
  FOREACH current_leg_id IN ARRAY leg_ids LOOP
    UPDATE legs SET sold = sold + 1 WHERE id = current_leg_id AND sold < capacity RETURNING price INTO STRICT leg_price;
    INSERT INTO tickets (order_id, leg_id, passenger, price) VALUES (new_order_id, current_leg_id, 'passenger', leg_price * (1 - buyer_discount));
    total = total + leg_price * (1 - buyer_discount);
  END LOOP;
  INSERT INTO payments (order_id, amount, details) VALUES (new_order_id, total, '{"method": "card"}');
  UPDATE customers SET points = points + 1 WHERE id = buyer_id;
  RETURN total;
END $$;

-- Schema of the opening workload. In a leg mask, bit i stands for leg i of the train.
CREATE TABLE trains (id int PRIMARY KEY, sold int NOT NULL DEFAULT 0);
CREATE TABLE train_seats (train_id int NOT NULL, seat_no int NOT NULL, taken_legs int NOT NULL DEFAULT 0, PRIMARY KEY (train_id, seat_no));
-- state is 0 while held, 1 once paid and 2 once released.
CREATE TABLE holds (id bigint PRIMARY KEY, customer_id int NOT NULL REFERENCES customers, train_id int NOT NULL REFERENCES trains,
    leg_mask int NOT NULL, state int NOT NULL DEFAULT 0, expires_at timestamptz NOT NULL);
CREATE INDEX ON holds (expires_at) WHERE state = 0;
CREATE TABLE held_seats (hold_id bigint NOT NULL REFERENCES holds, train_id int NOT NULL, seat_no int NOT NULL, PRIMARY KEY (hold_id, seat_no));
CREATE TABLE hold_payments (id bigserial PRIMARY KEY, hold_id bigint NOT NULL REFERENCES holds, amount numeric(10,2) NOT NULL);
CREATE INDEX ON hold_payments (hold_id);

CREATE TABLE bench_shop (customer_count int PRIMARY KEY, train_count int NOT NULL);
