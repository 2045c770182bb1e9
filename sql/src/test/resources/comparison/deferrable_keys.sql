CREATE TABLE seats (id int PRIMARY KEY, trip int, seat text, CONSTRAINT one_each UNIQUE (trip, seat) DEFERRABLE)
INSERT INTO seats VALUES (1, 1, 'a'), (2, 1, 'ab'), (3, 1, NULL), (4, 1, NULL), (5, 2, 'a')
INSERT INTO seats VALUES (6, 1, 'a')
INSERT INTO seats VALUES (0, 1, 'a')
INSERT INTO seats VALUES (6, 3, 'a'), (7, 3, 'a')
UPDATE seats SET seat = CASE seat WHEN 'a' THEN 'ab' ELSE 'a' END WHERE id IN (1, 2) RETURNING *
UPDATE seats SET seat = 'a' WHERE trip = 1
UPDATE seats SET id = id + 10
SELECT id FROM seats WHERE trip = 1 AND seat = 'a'
DO $$ BEGIN UPDATE seats SET seat = 'a' WHERE id = 11; UPDATE seats SET seat = 'ab' WHERE id = 12; END $$
CREATE FUNCTION swap_seats() RETURNS bigint[] LANGUAGE plpgsql AS $$ DECLARE counts bigint[]; BEGIN
  SET CONSTRAINTS one_each DEFERRED;
  UPDATE seats SET seat = 'a' WHERE id = 11;
  counts := ARRAY[(SELECT count(*) FROM seats WHERE trip = 1 AND seat = 'a'),
    (SELECT count(*) FROM (SELECT DISTINCT trip, seat FROM seats) s),
    (SELECT count(*) FROM seats a JOIN seats b USING (trip, seat))];
  UPDATE seats SET seat = 'ab' WHERE id = 12;
  RETURN counts; END $$
SELECT swap_seats()
SELECT * FROM seats
DO $$ BEGIN SET CONSTRAINTS ALL DEFERRED; UPDATE seats SET seat = 'a' WHERE id = 12; END $$
DO $$ BEGIN SET CONSTRAINTS ALL DEFERRED; INSERT INTO seats VALUES (1, 1, 'a'), (2, 1, 'a'); DELETE FROM seats WHERE id = 11; END $$
DO $$ BEGIN SET CONSTRAINTS ALL DEFERRED; INSERT INTO seats VALUES (1, 1, 'a'); UPDATE seats SET id = 99 WHERE id = 1; END $$
DO $$ BEGIN SET CONSTRAINTS public.one_each DEFERRED; INSERT INTO seats VALUES (1, 1, 'a'); DELETE FROM seats WHERE id = 11; END $$
DO $$ BEGIN SET CONSTRAINTS ALL DEFERRED; INSERT INTO seats VALUES (2, 1, 'a'); SET CONSTRAINTS one_each IMMEDIATE; DELETE FROM seats WHERE id = 2; END $$
DO $$ BEGIN SET CONSTRAINTS ALL DEFERRED; BEGIN INSERT INTO seats VALUES (2, 1, 'a'); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN NULL; END; END $$
DO $$ BEGIN SET CONSTRAINTS ALL DEFERRED; INSERT INTO seats VALUES (2, 1, 'a');
  BEGIN DELETE FROM seats WHERE id = 2; SET CONSTRAINTS ALL IMMEDIATE; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN NULL; END; END $$
DO $$ BEGIN INSERT INTO seats VALUES (2, 1, 'a'); EXCEPTION WHEN unique_violation THEN INSERT INTO seats VALUES (2, 1, 'c'); END $$
DO $$ BEGIN SET CONSTRAINTS seats_pkey DEFERRED; END $$
SELECT * FROM seats
INSERT INTO seats VALUES (3, 1, 'a') ON CONFLICT DO NOTHING
INSERT INTO seats VALUES (3, 1, 'a') ON CONFLICT (trip, seat) DO NOTHING
INSERT INTO seats VALUES (3, 1, 'a') ON CONFLICT ON CONSTRAINT one_each DO UPDATE SET seat = 'z'
INSERT INTO seats VALUES (1, 1, 'c'), (2, 1, 'a') ON CONFLICT (id) DO UPDATE SET seat = excluded.seat RETURNING *
CREATE TABLE tickets (trip int, seat text, FOREIGN KEY (trip, seat) REFERENCES seats (trip, seat))
-- The same name in another schema is another constraint
CREATE SCHEMA other
CREATE TABLE other.seats (seat int CONSTRAINT one_each UNIQUE DEFERRABLE)
DO $$ BEGIN SET CONSTRAINTS one_each DEFERRED; INSERT INTO other.seats VALUES (1), (1); DELETE FROM other.seats; END $$
-- Primary keys
CREATE TABLE ranks (position int PRIMARY KEY DEFERRABLE INITIALLY DEFERRED, name text UNIQUE INITIALLY DEFERRED NOT NULL)
INSERT INTO ranks VALUES (1, 'a'), (2, 'b'), (3, 'c')
INSERT INTO ranks VALUES (NULL, 'd')
INSERT INTO ranks VALUES (3, 'd')
UPDATE ranks SET position = position + 1
DO $$ BEGIN UPDATE ranks SET position = 2 WHERE name = 'b'; UPDATE ranks SET position = 3 WHERE name = 'a'; END $$
SELECT * FROM ranks ORDER BY position
SELECT position, name FROM ranks GROUP BY position
CREATE TABLE prizes (position int REFERENCES ranks)
ALTER TABLE ranks ALTER position TYPE numeric USING position / 2
ALTER TABLE ranks ALTER position TYPE numeric
INSERT INTO ranks VALUES (2.00, 'd')
-- Existing rows, and the catalogs
CREATE TABLE codes (a int, b int, UNIQUE (a) DEFERRABLE, UNIQUE (a))
INSERT INTO codes VALUES (1, 1), (2, 1), (3, NULL), (4, NULL)
CREATE TABLE uses (a int REFERENCES codes (a))
ALTER TABLE codes ADD UNIQUE (b) DEFERRABLE INITIALLY DEFERRED
DELETE FROM codes WHERE a = 2
ALTER TABLE codes ADD UNIQUE (b) DEFERRABLE INITIALLY DEFERRED, ADD PRIMARY KEY (a) DEFERRABLE
INSERT INTO codes VALUES (5, 1)
SELECT conname, condeferrable, condeferred, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid IN ('codes'::regclass, 'ranks'::regclass)
SELECT indisunique, indimmediate, indisprimary, pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid = 'codes'::regclass
SELECT concat_ws(' ', constraint_name, is_deferrable, initially_deferred) FROM information_schema.table_constraints WHERE table_name = 'codes' AND constraint_type <> 'CHECK'
ALTER TABLE codes DROP CONSTRAINT codes_b_key
INSERT INTO codes VALUES (5, 1)
