-- The state of a trigger in partitions
CREATE TABLE sales (region int, id int, gross int GENERATED ALWAYS AS (id * 2) STORED) PARTITION BY LIST (region)
CREATE TABLE sales_1 PARTITION OF sales FOR VALUES IN (1) PARTITION BY RANGE (id)
CREATE TABLE sales_1a PARTITION OF sales_1 DEFAULT
CREATE TABLE sales_2 PARTITION OF sales FOR VALUES IN (2)
CREATE TABLE audit (region int, id int)
CREATE FUNCTION log_sale() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (NEW.region, NEW.id); RETURN NULL; END $$
CREATE TRIGGER log_sale AFTER INSERT ON sales FOR EACH ROW WHEN (NEW.id > 0) EXECUTE FUNCTION log_sale()
ALTER TABLE sales_1a DISABLE TRIGGER log_sale
ALTER TABLE sales ENABLE TRIGGER log_sale
INSERT INTO sales VALUES (1, 1), (2, 1)
ALTER TABLE sales_1a DISABLE TRIGGER log_sale
ALTER TRIGGER log_sale ON sales RENAME TO audit_sale
INSERT INTO sales VALUES (1, 2), (2, 2)
ALTER TABLE ONLY sales ENABLE TRIGGER audit_sale
INSERT INTO sales VALUES (1, 3), (2, 3)
ALTER TABLE sales DISABLE TRIGGER USER
ALTER TABLE sales_2 ENABLE TRIGGER audit_sale
ALTER TABLE sales DISABLE TRIGGER audit_sale
INSERT INTO sales VALUES (1, 4), (2, 4)
SELECT * FROM audit ORDER BY id, region
-- An inherited generation expression
ALTER TABLE sales_2 ALTER gross DROP EXPRESSION
ALTER TABLE sales_1 ALTER gross DROP EXPRESSION
INSERT INTO sales VALUES (1, 5), (2, 5) RETURNING *
-- SET CONSTRAINTS
CREATE TABLE trips (id int CONSTRAINT trips_key PRIMARY KEY) PARTITION BY RANGE (id)
CREATE TABLE trips_1 PARTITION OF trips FOR VALUES FROM (0) TO (10) PARTITION BY RANGE (id)
CREATE TABLE trips_1a PARTITION OF trips_1 DEFAULT
INSERT INTO trips VALUES (1)
CREATE SCHEMA archive
CREATE TABLE tickets (trip int CONSTRAINT known_trip REFERENCES trips DEFERRABLE, seat int, id int,
  CONSTRAINT one_per_seat UNIQUE (trip, seat) DEFERRABLE) PARTITION BY LIST (trip)
CREATE TABLE archive.tickets_1 PARTITION OF tickets DEFAULT
INSERT INTO tickets VALUES (1, 1, 1), (1, 2, 2)
DO $$ BEGIN SET CONSTRAINTS one_per_seat DEFERRED; UPDATE tickets SET seat = 2 WHERE id = 1; UPDATE tickets SET seat = 1 WHERE id = 2; END $$
DO $$ BEGIN SET CONSTRAINTS known_trip DEFERRED; INSERT INTO tickets VALUES (2, 1, 3); INSERT INTO trips VALUES (2); END $$
DO $$ BEGIN SET CONSTRAINTS ALL DEFERRED; UPDATE tickets SET seat = 1; SET CONSTRAINTS one_per_seat IMMEDIATE; DELETE FROM tickets; END $$
SELECT * FROM tickets ORDER BY id
-- CASCADE
DROP TABLE tickets
CREATE TABLE notes (trip int REFERENCES trips_1a)
ALTER TABLE trips DROP CONSTRAINT trips_key
ALTER TABLE trips DROP CONSTRAINT trips_key CASCADE
INSERT INTO notes VALUES (9)
CREATE TYPE archive.region AS ENUM ('north', 'south')
CREATE TABLE totals (region archive.region, n int) PARTITION BY LIST (region)
CREATE TABLE totals_north PARTITION OF totals FOR VALUES IN ('north')
DROP TYPE archive.region
DROP SCHEMA archive CASCADE
SELECT * FROM totals_north
-- A column of a materialized view
CREATE MATERIALIZED VIEW sums AS SELECT sum(id) AS amount FROM sales WITH NO DATA
ALTER TABLE sums RENAME COLUMN amount TO total
REFRESH MATERIALIZED VIEW sums
SELECT total FROM sums
SELECT pg_get_viewdef('sums')
