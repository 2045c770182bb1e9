-- Each statement is followed by the rows or the SQLSTATE that PostgreSQL 15 returns for it.
CREATE TABLE t (id serial PRIMARY KEY, name varchar(10) NOT NULL UNIQUE, qty int DEFAULT 1 CHECK (qty > 0), total int GENERATED ALWAYS AS (qty * 2) STORED);
CREATE TABLE t (a int);
-- ERROR 42P07
CREATE TABLE IF NOT EXISTS t (a int);
CREATE TABLE bad (a int, a text);
-- ERROR 42701
CREATE TABLE bad (a nosuchtype);
-- ERROR 42704
CREATE TABLE bad (a int PRIMARY KEY, b int PRIMARY KEY);
-- ERROR 42P16
CREATE TABLE bad (a int, PRIMARY KEY (b));
-- ERROR 42703
CREATE TABLE bad (a int CHECK (b > 0));
-- ERROR 42703
CREATE TABLE bad (a int CHECK (a + 1));
-- ERROR 42804
CREATE TABLE bad (a int DEFAULT 'x');
-- ERROR 22P02
CREATE TABLE bad (a json PRIMARY KEY);
-- ERROR 42704
CREATE TABLE bad (a int REFERENCES t (qty));
-- ERROR 42830
CREATE TABLE bad (a text REFERENCES t);
-- ERROR 42804
CREATE TABLE bad (a float8 GENERATED ALWAYS AS (random()) STORED);
-- ERROR 42P17
CREATE TABLE nosuchschema.bad (a int);
-- ERROR 3F000
SELECT to_regclass('bad');
-- null
INSERT INTO t (name) VALUES ('a'), ('b'), ('c');
SELECT * FROM t ORDER BY id;
-- 1|a|1|2
-- 2|b|1|2
-- 3|c|1|2
SELECT conname, contype FROM pg_constraint WHERE conrelid = 't'::regclass ORDER BY 1;
-- t_name_key|u
-- t_pkey|p
-- t_qty_check|c
ALTER TABLE t ADD COLUMN note text;
ALTER TABLE t ADD COLUMN flag boolean NOT NULL DEFAULT true CHECK (flag);
ALTER TABLE t ADD COLUMN required int NOT NULL;
-- ERROR 23502
ALTER TABLE t ADD COLUMN negative int DEFAULT -1 CHECK (negative > 0);
-- ERROR 23514
ALTER TABLE t ADD COLUMN note text;
-- ERROR 42701
ALTER TABLE t ADD COLUMN IF NOT EXISTS note text;
ALTER TABLE t ADD COLUMN level int DEFAULT 7;
ALTER TABLE t ALTER level SET DEFAULT 8;
INSERT INTO t (name) VALUES ('d');
UPDATE t SET level = NULL WHERE name = 'a';
SELECT * FROM t ORDER BY id;
-- 1|a|1|2|null|t|null
-- 2|b|1|2|null|t|7
-- 3|c|1|2|null|t|7
-- 4|d|1|2|null|t|8
ALTER TABLE t DROP COLUMN level;
ALTER TABLE t ADD COLUMN level text;
ALTER TABLE t ADD COLUMN token uuid NOT NULL DEFAULT gen_random_uuid() UNIQUE;
SELECT count(DISTINCT token), count(level) FROM t;
-- 4|0
ALTER TABLE t DROP token, DROP level, DROP note, DROP flag;
ALTER TABLE t DROP qty;
-- ERROR 2BP01
ALTER TABLE t RENAME qty TO "Quantity";
INSERT INTO t (name, "Quantity") VALUES ('e', 0);
-- ERROR 23514
INSERT INTO t (name, "Quantity") VALUES ('e', 4) RETURNING name, total;
-- e|8
ALTER TABLE t RENAME name TO id;
-- ERROR 42701
ALTER TABLE t DROP "Quantity" CASCADE;
SELECT name FROM t ORDER BY name;
-- a
-- b
-- c
-- d
-- e
ALTER TABLE t ALTER name TYPE varchar(20);
ALTER TABLE t ALTER name TYPE int;
-- ERROR 42804
ALTER TABLE t ALTER name TYPE int USING ascii(name) / 2;
-- ERROR 23505
ALTER TABLE t ALTER name TYPE int USING ascii(name);
ALTER TABLE t ALTER id TYPE bigint;
SELECT id, name FROM t WHERE name = 98;
-- 2|98
ALTER TABLE t ALTER id DROP NOT NULL;
-- ERROR 42P16
ALTER TABLE t ALTER name DROP NOT NULL;
UPDATE t SET name = NULL WHERE id = 1;
ALTER TABLE t ALTER name SET NOT NULL;
-- ERROR 23502
ALTER TABLE t ADD CONSTRAINT small CHECK (id < 3);
-- ERROR 23514
ALTER TABLE t ADD CONSTRAINT small CHECK (id < 3) NOT VALID;
INSERT INTO t VALUES (100, 1);
-- ERROR 23514
ALTER TABLE t VALIDATE CONSTRAINT small;
-- ERROR 23514
DELETE FROM t WHERE id >= 3;
ALTER TABLE t VALIDATE CONSTRAINT small;
ALTER TABLE t RENAME CONSTRAINT small TO tiny;
ALTER TABLE t DROP CONSTRAINT small;
-- ERROR 42704
ALTER TABLE t DROP CONSTRAINT tiny, DROP CONSTRAINT t_pkey;
INSERT INTO t VALUES (1, 5);
ALTER TABLE t ADD PRIMARY KEY (id);
-- ERROR 23505
ALTER TABLE t ADD PRIMARY KEY (name);
-- ERROR 23502
DELETE FROM t WHERE name IS NULL;
ALTER TABLE t ADD PRIMARY KEY (id);
SELECT * FROM t WHERE id = 1;
-- 1|5
SELECT * FROM t WHERE name = 5;
-- 1|5
ALTER TABLE t RENAME TO items;
SELECT * FROM t;
-- ERROR 42P01
ALTER TABLE IF EXISTS t ADD x int;
CREATE INDEX ON items (name DESC, (id + 1)) WHERE id > 0;
CREATE UNIQUE INDEX items_zero ON items ((id * 0));
-- ERROR 23505
CREATE INDEX items_pair ON items (nosuchcolumn);
-- ERROR 42703
CREATE INDEX items_now ON items ((id + random()));
-- ERROR 42P17
CREATE UNIQUE INDEX items_pair ON items (id, name);
ALTER TABLE items ADD CONSTRAINT items_key UNIQUE USING INDEX items_pair;
DROP INDEX items_key;
-- ERROR 2BP01
ALTER INDEX items_name_expr_idx RENAME TO items_sorted;
SELECT indexname FROM pg_indexes WHERE tablename = 'items' ORDER BY 1;
-- items_key
-- items_sorted
-- t_name_key
-- t_pkey
DROP INDEX items_sorted;
DROP INDEX items_sorted;
-- ERROR 42704
DROP INDEX IF EXISTS items_sorted;
DROP INDEX items;
-- ERROR 42809
CREATE TABLE copied (a) AS SELECT id, name * 2 AS doubled FROM items;
SELECT * FROM copied ORDER BY a;
-- 1|10
-- 2|196
BEGIN;
DROP TABLE copied;
CREATE TABLE copied (x text);
ROLLBACK;
SELECT count(a) FROM copied;
-- 2
CREATE TABLE child (id int PRIMARY KEY, item_id int, parent_id int REFERENCES child);
INSERT INTO child VALUES (1, 1, NULL), (2, 77, 1);
ALTER TABLE child ADD FOREIGN KEY (item_id) REFERENCES items;
-- ERROR 23503
DELETE FROM child WHERE id = 2;
ALTER TABLE child ADD FOREIGN KEY (item_id) REFERENCES items;
DELETE FROM items;
-- ERROR 23503
TRUNCATE items;
-- ERROR 0A000
DROP TABLE items;
-- ERROR 2BP01
ALTER TABLE items DROP CONSTRAINT t_pkey;
-- ERROR 2BP01
TRUNCATE items RESTART IDENTITY CASCADE;
INSERT INTO items (name) VALUES (1) RETURNING id;
-- 1
SELECT count(*) FROM child;
-- 0
VACUUM items;
ANALYZE nosuchtable;
-- ERROR 42P01
DROP TABLE items, child, copied;
SELECT count(*) FROM pg_class WHERE relnamespace = 'public'::regnamespace;
-- 0
DROP TABLE pg_class;
-- ERROR 42501
CREATE TABLE object_references (id int PRIMARY KEY)
INSERT INTO object_references VALUES (1)
ALTER TABLE object_references ADD target regclass DEFAULT 'object_references', ADD kinds regtype[] DEFAULT '{int4}'
SELECT id FROM object_references WHERE target = 'object_references'::regclass AND kinds[1] = 'int4'::regtype
-- 1
