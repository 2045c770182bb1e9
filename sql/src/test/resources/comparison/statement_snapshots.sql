-- A STABLE function sees the state in which its statement began, wherever the call comes from.
CREATE TABLE imports (id int PRIMARY KEY, batch int)
CREATE FUNCTION next_batch() RETURNS int STABLE LANGUAGE sql AS 'SELECT coalesce(max(batch), 0) + 1 FROM imports'
ALTER TABLE imports ALTER batch SET DEFAULT next_batch()
INSERT INTO imports (id) VALUES (1), (2), (3)
INSERT INTO imports (id) SELECT generate_series(4, 6)
INSERT INTO imports (id) VALUES (7), (1), (8) ON CONFLICT DO NOTHING
MERGE INTO imports USING (VALUES (9), (10)) s (id) ON false WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id)
UPDATE imports SET batch = DEFAULT WHERE id < 3
SELECT * FROM imports ORDER BY id
-- Trigger conditions
CREATE TABLE tickets (id int, trip int) PARTITION BY RANGE (id)
CREATE TABLE tickets_1 PARTITION OF tickets FOR VALUES FROM (0) TO (10)
CREATE TABLE tickets_2 PARTITION OF tickets DEFAULT
CREATE TABLE events (name text)
CREATE FUNCTION is_unsold(trip_id int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT NOT EXISTS (SELECT FROM tickets WHERE trip = trip_id)'
CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events VALUES (TG_NAME); RETURN NEW; END $$
CREATE TRIGGER first_sale AFTER INSERT ON tickets_1 FOR EACH ROW WHEN (is_unsold(NEW.trip)) EXECUTE FUNCTION log_event()
INSERT INTO tickets VALUES (1, 7)
INSERT INTO tickets_1 VALUES (2, 8), (3, 8), (4, 7)
SELECT name, count(*) FROM events GROUP BY 1 ORDER BY 1
CREATE TRIGGER before_sale BEFORE INSERT ON tickets FOR EACH ROW WHEN (is_unsold(NEW.trip)) EXECUTE FUNCTION log_event()
CREATE TRIGGER after_sales AFTER INSERT ON tickets FOR EACH STATEMENT WHEN (is_unsold(9)) EXECUTE FUNCTION log_event()
CREATE TRIGGER refund AFTER DELETE ON tickets FOR EACH ROW WHEN (NOT is_unsold(OLD.trip)) EXECUTE FUNCTION log_event()
INSERT INTO tickets VALUES (11, 9), (12, 9)
DELETE FROM tickets WHERE trip = 8
SELECT name, count(*) FROM events GROUP BY 1 ORDER BY 1
-- Checks
CREATE TABLE nodes (id int PRIMARY KEY, parent int)
CREATE FUNCTION has_node(node_id int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM nodes WHERE id = node_id)'
ALTER TABLE nodes ADD CHECK (parent IS NULL OR has_node(parent))
INSERT INTO nodes VALUES (1, NULL), (2, 1)
DO $$ BEGIN INSERT INTO nodes VALUES (1, NULL); INSERT INTO nodes VALUES (2, 1); END $$
UPDATE nodes SET id = id + 10
SELECT * FROM nodes ORDER BY id
-- The columns of an updatable view
CREATE TABLE seats (id int PRIMARY KEY, price int)
INSERT INTO seats VALUES (1, 10), (2, 20), (3, 30)
CREATE FUNCTION sum_prices() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT sum(price) FROM seats'
CREATE VIEW priced AS SELECT id, price, (SELECT sum(price) FROM seats) AS total, sum_prices() AS stable_total FROM seats
CREATE VIEW outer_priced AS SELECT * FROM priced
UPDATE priced SET price = price + 1 WHERE id = 1 RETURNING total, stable_total
UPDATE outer_priced SET price = price + 1 RETURNING *
INSERT INTO priced (id, price) VALUES (4, 100) RETURNING total, stable_total
INSERT INTO priced (id, price) VALUES (5, 1), (4, 1) ON CONFLICT (id) DO UPDATE SET price = priced.stable_total RETURNING price
DELETE FROM priced WHERE id > 3 RETURNING total, stable_total
-- The output arguments of CALL
CREATE PROCEDURE increment_value(INOUT n int) LANGUAGE plpgsql AS $$ BEGIN n = n + 1; END $$
CREATE PROCEDURE forward_call(INOUT int) LANGUAGE plpgsql AS $$ BEGIN CALL increment_value($1); END $$
DO $$ DECLARE r seats; BEGIN r.id = 40; CALL increment_value(r.id); CALL forward_call(r.id); INSERT INTO seats VALUES (r.id); END $$
DO $$ BEGIN CALL increment_value(1 + 1); END $$
SELECT max(id) FROM seats
