-- shop.sql for MariaDB, where only checkout runs, as a function. An empty line ends a statement.
CREATE TABLE customers (id int PRIMARY KEY, email varchar(64) NOT NULL UNIQUE, points int NOT NULL DEFAULT 0, discount numeric(4,2) NOT NULL DEFAULT 0.1)

CREATE TABLE legs (id int PRIMARY KEY, capacity int NOT NULL, sold int NOT NULL DEFAULT 0, price numeric(10,2) NOT NULL, updated_at datetime(6),
    CHECK (sold <= capacity))

CREATE TABLE orders (id bigint PRIMARY KEY, customer_id int NOT NULL REFERENCES customers (id), reference varchar(20) NOT NULL UNIQUE,
    created_at datetime(6) NOT NULL DEFAULT now(6), status varchar(16) NOT NULL, INDEX (created_at))

CREATE TABLE tickets (id bigint AUTO_INCREMENT PRIMARY KEY, order_id bigint NOT NULL REFERENCES orders (id), leg_id int NOT NULL REFERENCES legs (id),
    barcode uuid NOT NULL UNIQUE DEFAULT uuid(), passenger varchar(64) NOT NULL, price numeric(10,2) NOT NULL)

CREATE TABLE payments (id bigint AUTO_INCREMENT PRIMARY KEY, order_id bigint NOT NULL REFERENCES orders (id), amount numeric(10,2) NOT NULL, details json)

CREATE TABLE audit (id bigint AUTO_INCREMENT PRIMARY KEY, changed_at datetime(6), table_name varchar(64), new_row json)

CREATE TRIGGER audit AFTER INSERT ON orders FOR EACH ROW INSERT INTO audit VALUES (DEFAULT, now(6), 'orders',
    json_object('id', NEW.id, 'customer_id', NEW.customer_id, 'reference', NEW.reference, 'created_at', NEW.created_at, 'status', NEW.status))

CREATE TRIGGER updated_at BEFORE UPDATE ON legs FOR EACH ROW SET NEW.updated_at = now(6)

CREATE FUNCTION create_order(new_order_id bigint, buyer_id int, leg_ids json) RETURNS numeric(12,4) MODIFIES SQL DATA
BEGIN
  DECLARE buyer_discount, leg_price, total numeric(12,4) DEFAULT 0;
  DECLARE current_leg_id int;
  SELECT discount INTO buyer_discount FROM customers WHERE id = buyer_id;
  INSERT INTO orders (id, customer_id, reference, status) VALUES (new_order_id, buyer_id, reverse(new_order_id), 'paid');
  FOR leg_index IN 0..json_length(leg_ids) - 1 DO
    SET current_leg_id = json_value(leg_ids, concat('$[', leg_index, ']'));
    UPDATE legs SET sold = sold + 1 WHERE id = current_leg_id AND sold < capacity;
    IF row_count() = 0 THEN SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'the leg is sold out'; END IF;
    SELECT price INTO leg_price FROM legs WHERE id = current_leg_id;
    INSERT INTO tickets (order_id, leg_id, passenger, price) VALUES (new_order_id, current_leg_id, 'passenger', leg_price * (1 - buyer_discount));
    SET total = total + leg_price * (1 - buyer_discount);
  END FOR;
  INSERT INTO payments (order_id, amount, details) VALUES (new_order_id, total, '{"method": "card"}');
  UPDATE customers SET points = points + 1 WHERE id = buyer_id;
  RETURN total;
END

-- The tables of the opening workload, which the loader fills and the check reads.
CREATE TABLE trains (id int PRIMARY KEY, sold int NOT NULL)

CREATE TABLE train_seats (train_id int, seat_no int, taken_legs int NOT NULL, PRIMARY KEY (train_id, seat_no))

CREATE TABLE holds (id bigint PRIMARY KEY, customer_id int, train_id int, leg_mask int, state int, expires_at datetime(6))

CREATE TABLE held_seats (hold_id bigint, train_id int, seat_no int, PRIMARY KEY (hold_id, seat_no))

CREATE TABLE hold_payments (id bigint PRIMARY KEY, hold_id bigint, amount numeric(10,2))

CREATE TABLE bench_shop (customer_count int PRIMARY KEY, train_count int NOT NULL)
