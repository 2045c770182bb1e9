CREATE TABLE item (id serial PRIMARY KEY, code varchar(4) UNIQUE, quantity int NOT NULL DEFAULT 1 CHECK (quantity >= 0), total int GENERATED ALWAYS AS (quantity * 2) STORED)
INSERT INTO item (code) VALUES ('a'), ('b'), (NULL), (NULL) RETURNING *
INSERT INTO item DEFAULT VALUES RETURNING id
INSERT INTO item VALUES (DEFAULT, 'c', '3', DEFAULT) RETURNING item.*, currval('item_id_seq'), lastval()
INSERT INTO item VALUES (1, 'z')
INSERT INTO item VALUES (50, 'a')
INSERT INTO item VALUES (50, 'long text')
INSERT INTO item VALUES (50, 'z', NULL)
INSERT INTO item VALUES (50, 'z', -1)
INSERT INTO item VALUES (50, 'z', 1, 1)
INSERT INTO item VALUES (50, 'z', 1, DEFAULT, 1)
INSERT INTO item VALUES (50, 'z', true)
INSERT INTO item VALUES (50, 'z', 'many')
INSERT INTO item (id, id) VALUES (1, 1)
INSERT INTO item (id, missing) VALUES (1, 1)
INSERT INTO item (id, code) VALUES (1)
INSERT INTO item (id, code, quantity) VALUES (50, 12, 2.6) RETURNING *
INSERT INTO item (id, code, quantity) SELECT id + 100, NULL, '5' FROM item
UPDATE item SET quantity = quantity + id WHERE id > 100 RETURNING id, total
UPDATE item SET id = id + 1000 WHERE id > 100
UPDATE item SET code = 'a' WHERE id = 2
UPDATE item SET code = 'bb', quantity = DEFAULT WHERE code = 'b' RETURNING *
UPDATE item SET quantity = 1, quantity = 2
UPDATE item SET total = 1
UPDATE item i SET quantity = (SELECT sum(quantity) FROM item WHERE id <= i.id) WHERE id < 7
UPDATE item SET (code, quantity) = (SELECT 'q', 9) WHERE id = 3
UPDATE item SET (code, quantity) = ('r', quantity + 1) WHERE id = 4
UPDATE item SET quantity = quantity + 1 WHERE id < 3 RETURNING id, (SELECT sum(quantity) FROM item)
UPDATE item SET quantity = quantity + 1 FROM (VALUES (1), (1), (2)) v (id) WHERE v.id = item.id RETURNING *
UPDATE item SET quantity = other.quantity FROM item other WHERE other.id = item.id + 1
UPDATE item SET quantity = count(*)
DELETE FROM item USING item other WHERE other.id = item.id - 1 AND item.id > 1000 RETURNING item.id, other.id
DELETE FROM item WHERE id = (SELECT max(id) FROM item) RETURNING id
DELETE FROM item WHERE id IN (SELECT id FROM item WHERE code IS NULL ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id
SELECT * FROM item
SELECT id FROM item WHERE code IN ('a', 'b', 'bb', 'q')
-- ON CONFLICT
CREATE TABLE counter (name text PRIMARY KEY, hits int, tag text, is_live boolean DEFAULT true)
CREATE UNIQUE INDEX ON counter (lower(tag)) WHERE is_live
INSERT INTO counter VALUES ('a', 1, 'X'), ('a', 2, 'Y'), ('b', 1, 'x') ON CONFLICT DO NOTHING RETURNING *
INSERT INTO counter AS c VALUES ('a', 5), ('b', 7) ON CONFLICT (name) DO UPDATE SET hits = c.hits + excluded.hits RETURNING *
INSERT INTO counter VALUES ('a', 5) ON CONFLICT ON CONSTRAINT counter_pkey DO UPDATE SET hits = 0 WHERE counter.hits > 100
INSERT INTO counter VALUES ('c', 1), ('c', 2) ON CONFLICT (name) DO UPDATE SET hits = 0
INSERT INTO counter VALUES ('a', 1) ON CONFLICT (name) DO UPDATE SET hits = hits + 1
INSERT INTO counter VALUES ('d', 1, 'x') ON CONFLICT (lower(tag)) WHERE is_live DO UPDATE SET name = excluded.name RETURNING *
INSERT INTO counter VALUES ('e', 1, 'x') ON CONFLICT (lower(tag)) DO NOTHING
INSERT INTO counter VALUES ('e', 1, 'x') ON CONFLICT (name) DO NOTHING
INSERT INTO counter VALUES ('e', 1, 'x', false)
UPDATE counter SET is_live = true WHERE name = 'e'
INSERT INTO counter VALUES ('e') ON CONFLICT (hits) DO NOTHING
INSERT INTO counter VALUES ('e') ON CONFLICT DO UPDATE SET hits = 1
INSERT INTO counter SELECT name, 1 FROM counter ON CONFLICT (name) DO UPDATE SET hits = (SELECT sum(hits) FROM counter)
SELECT * FROM counter
-- Data-modifying WITH
CREATE TABLE archive (name text, hits int)
WITH moved AS (DELETE FROM counter WHERE name < 'e' RETURNING name, hits) INSERT INTO archive SELECT * FROM moved
WITH added AS (INSERT INTO archive VALUES ('n', 1) RETURNING *) SELECT (SELECT count(*) FROM added), count(*) FROM archive
WITH unread AS (UPDATE archive SET hits = hits + 1) SELECT * FROM archive
WITH a AS (UPDATE archive SET hits = 0 WHERE name = 'n' RETURNING name), b AS (INSERT INTO counter SELECT name FROM a RETURNING name) SELECT * FROM b, counter LIMIT 0
WITH unread AS (DELETE FROM archive) SELECT * FROM unread
SELECT * FROM (WITH gone AS (DELETE FROM archive RETURNING *) SELECT * FROM gone) x
SELECT * FROM archive
SELECT * FROM counter
-- Identity columns and sequences
CREATE TABLE ticket (id bigint GENERATED ALWAYS AS IDENTITY (START WITH 10 INCREMENT BY 5), note text)
INSERT INTO ticket (note) SELECT 'n' || i FROM generate_series(1, 3) i RETURNING *
INSERT INTO ticket VALUES (1, 'x')
INSERT INTO ticket OVERRIDING SYSTEM VALUE VALUES (1, 'x') RETURNING id
INSERT INTO ticket OVERRIDING USER VALUE VALUES (1, 'x') RETURNING id
UPDATE ticket SET id = 2
CREATE SEQUENCE numbers MAXVALUE 8
SELECT currval('numbers')
SELECT nextval('numbers'), nextval('public.numbers'), setval('numbers', 7), nextval('numbers')
SELECT nextval('numbers')
SELECT nextval('ticket')
SELECT setval('numbers', 3, false)
SELECT last_value, is_called FROM numbers
-- Foreign keys
CREATE TABLE parent (id int PRIMARY KEY, code text, zone int, UNIQUE (zone, code))
CREATE TABLE strict_child (id int PRIMARY KEY, parent_id bigint REFERENCES parent)
CREATE TABLE cascading (id int PRIMARY KEY, code varchar(5), zone int, FOREIGN KEY (code, zone) REFERENCES parent (code, zone) MATCH FULL ON DELETE CASCADE ON UPDATE CASCADE)
CREATE TABLE nulling (id int REFERENCES cascading ON DELETE SET NULL, other int DEFAULT 1 REFERENCES parent ON DELETE SET DEFAULT ON UPDATE RESTRICT)
INSERT INTO parent VALUES (1, 'a', 1), (2, 'b', 1), (3, 'c', 2), (4, NULL, NULL)
INSERT INTO strict_child VALUES (1, 1), (2, NULL)
INSERT INTO strict_child VALUES (3, 9999999999)
UPDATE strict_child SET parent_id = 9 WHERE id = 2
INSERT INTO cascading VALUES (1, 'b', 1), (2, 'b', 1), (3, 'c', 2), (4, NULL, NULL)
INSERT INTO cascading VALUES (5, 'b', NULL)
INSERT INTO cascading VALUES (5, 'b', 2)
INSERT INTO nulling VALUES (1, 2), (3, 3)
DELETE FROM parent WHERE id = 1
UPDATE parent SET id = 7 WHERE id = 3
UPDATE parent SET id = id, code = upper(code)
DELETE FROM parent WHERE id = 2
SELECT * FROM cascading
SELECT * FROM nulling
WITH p AS (INSERT INTO parent VALUES (8) RETURNING id) INSERT INTO strict_child SELECT id, id FROM p
WITH c AS (DELETE FROM strict_child WHERE id = 8) DELETE FROM parent WHERE id = 8
CREATE TABLE chain (id int PRIMARY KEY, next_id int REFERENCES chain ON DELETE CASCADE ON UPDATE CASCADE)
CREATE INDEX ON chain (next_id)
INSERT INTO chain SELECT i, nullif(i + 1, 3001) FROM generate_series(1, 3000) i
UPDATE chain SET id = -id WHERE id > 2995
SELECT * FROM chain WHERE id < 0 OR id = 2995
DELETE FROM chain WHERE id = -3000
SELECT count(*) FROM chain
CREATE TABLE deferred_child (parent_id int REFERENCES parent DEFERRABLE INITIALLY DEFERRED)
INSERT INTO deferred_child VALUES (20)
BEGIN
INSERT INTO deferred_child VALUES (20), (21)
INSERT INTO parent VALUES (20)
DELETE FROM deferred_child WHERE parent_id = 21
COMMIT
BEGIN
DELETE FROM parent WHERE id = 20
COMMIT
BEGIN
SET CONSTRAINTS ALL IMMEDIATE
INSERT INTO deferred_child VALUES (22)
ROLLBACK
SELECT * FROM deferred_child JOIN parent ON id = parent_id
-- Keys whose equal values differ
CREATE TABLE measure (amount numeric PRIMARY KEY, ratio float8 UNIQUE, label char(3) UNIQUE)
INSERT INTO measure VALUES (1.0, 0, 'a')
INSERT INTO measure VALUES (1.00, 1, 'b')
INSERT INTO measure VALUES (2, '-0', 'b')
INSERT INTO measure VALUES (2, 1, 'a ')
UPDATE measure SET amount = 1.000
SELECT amount, label FROM measure WHERE label = 'a  ' AND amount = 1
-- Schema changes with stored rows
ALTER TABLE archive ADD COLUMN added int NOT NULL DEFAULT 4
ALTER TABLE archive DROP COLUMN hits
CREATE UNIQUE INDEX ON archive (added)
CREATE INDEX ON archive (added)
UPDATE archive SET added = 5 WHERE name = 'n'
SELECT * FROM archive WHERE added = 4
ALTER TABLE archive ADD PRIMARY KEY (name)
SELECT * FROM archive WHERE name = 'n'
TRUNCATE archive
SELECT * FROM archive
-- Privileges
CREATE ROLE clerk
CREATE VIEW item_codes AS SELECT code FROM item
GRANT SELECT ON item_codes TO clerk
GRANT INSERT, UPDATE ON ticket, item TO clerk
SET ROLE clerk
SELECT * FROM item
SELECT count(*) FROM item_codes
SELECT current_user
INSERT INTO ticket (note) VALUES ('clerk')
INSERT INTO item (code) VALUES ('k')
INSERT INTO ticket (note) VALUES ('clerk') RETURNING id
UPDATE ticket SET note = 'all'
UPDATE ticket SET note = 'one' WHERE id = 10
DELETE FROM ticket
SET ROLE ordo
-- Foreign keys on values that are equal but not identical
CREATE TABLE coded (code char(3) PRIMARY KEY, digest bytea UNIQUE, amount numeric UNIQUE)
CREATE TABLE coded_child (code char(5) REFERENCES coded, digest bytea REFERENCES coded (digest) ON UPDATE RESTRICT, amount numeric REFERENCES coded (amount) ON DELETE CASCADE)
INSERT INTO coded VALUES ('a', '\x01', 1.0), ('b', '\x02', 2.0)
INSERT INTO coded_child VALUES ('a ', '\x01', NULL), (NULL, NULL, 2)
UPDATE coded SET digest = '\x01' WHERE code = 'a'
UPDATE coded SET code = 'z' WHERE code = 'a'
DELETE FROM coded WHERE code = 'b'
SELECT * FROM coded_child
