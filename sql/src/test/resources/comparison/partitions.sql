CREATE TABLE trips (id int PRIMARY KEY)
INSERT INTO trips SELECT generate_series(0, 9)
CREATE TABLE b (id serial, day date, trip int REFERENCES trips ON DELETE CASCADE, price numeric(8,2) DEFAULT 5 CHECK (price > 0),
  twice numeric GENERATED ALWAYS AS (price * 2) STORED, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)
SELECT * FROM b
INSERT INTO b (id, day) VALUES (0, '2027-01-01')
CREATE TABLE b1 PARTITION OF b FOR VALUES FROM (MINVALUE) TO ('2027-01-03')
CREATE TABLE b2 PARTITION OF b (price DEFAULT 7, CHECK (id < 1000)) FOR VALUES FROM ('2027-01-03') TO (date '2027-01-03' + 2)
CREATE TABLE bad PARTITION OF b FOR VALUES FROM ('2027-01-04') TO ('2027-01-09')
CREATE TABLE bad PARTITION OF b FOR VALUES FROM ('2027-02-04') TO ('2027-02-04')
CREATE TABLE bad PARTITION OF b FOR VALUES FROM (NULL) TO ('2027-02-04')
CREATE TABLE bad PARTITION OF b FOR VALUES IN ('2027-02-04')
CREATE TABLE bad PARTITION OF trips DEFAULT
CREATE TABLE bad (a int PRIMARY KEY, b int) PARTITION BY LIST (b)
CREATE TABLE bad (a int, b int) PARTITION BY LIST (a, b)
CREATE TABLE bd PARTITION OF b DEFAULT
CREATE TABLE bad PARTITION OF b DEFAULT
CREATE INDEX ON b (trip)
CREATE INDEX ON b ((price + 1)) WHERE trip > 3
INSERT INTO b (day, trip, price) SELECT date '2027-01-01' + g % 8, g % 10, g FROM generate_series(1, 40) g
INSERT INTO b2 (day) VALUES ('2027-01-03') RETURNING *, tableoid::regclass::text
INSERT INTO b2 (id, day) VALUES (99, '2027-01-01')
INSERT INTO bd (id, day) VALUES (99, '2027-01-01')
INSERT INTO b (id, day, trip) VALUES (99, '2027-01-01', 77)
INSERT INTO b (id, day) VALUES (1000, '2027-01-03')
SELECT tableoid::regclass::text, count(*) FROM b GROUP BY 1 ORDER BY 1
-- Pruning and order
SELECT id FROM b WHERE day = '2027-01-03' ORDER BY id
SELECT id FROM b WHERE day IN ('2027-01-02', '2027-01-07', NULL) ORDER BY day DESC, id DESC
SELECT id FROM b WHERE day >= '2027-01-02' AND day < '2027-01-05' ORDER BY day DESC, id DESC LIMIT 12
SELECT id FROM b WHERE day = '2027-01-04' OR day < '2027-01-02' ORDER BY day, id
SELECT id FROM b WHERE day > timestamp '2027-01-04 12:00' ORDER BY day, id
SELECT min(day), max(day), min(trip), max(trip) FROM b
SELECT trip, count(*) FROM b GROUP BY trip ORDER BY trip
SELECT id FROM b WHERE trip = 3 OR (price + 1 = 6 AND trip > 3) ORDER BY id
SELECT t.id, b.id, b.tableoid::regclass::text FROM trips t LEFT JOIN b ON b.day = date '2027-01-01' + t.id AND b.id = t.id ORDER BY 1
SELECT id FROM b ORDER BY day, id LIMIT 3 FOR UPDATE SKIP LOCKED
-- Changes
UPDATE b SET day = day + 2 WHERE id <= 8 RETURNING id, day, twice, tableoid::regclass::text
UPDATE b1 SET day = day + 20
INSERT INTO b (id, day, price) VALUES (1, '2027-01-04', 3), (77, '2027-01-01', 3) ON CONFLICT (day, id) DO UPDATE SET price = b.price + excluded.price RETURNING *
INSERT INTO b (id, day) VALUES (1, '2027-01-04') ON CONFLICT (day, id) DO UPDATE SET day = '2027-01-01'
INSERT INTO b (id, day) VALUES (1, '2027-01-04')
CREATE UNIQUE INDEX ON b2 (id)
INSERT INTO b (id, day) VALUES (1, '2027-01-03') ON CONFLICT DO NOTHING
DELETE FROM trips WHERE id = 9
DELETE FROM b USING trips t WHERE t.id = b.trip AND t.id = 8 RETURNING b.id
-- ATTACH, with another column order, and DETACH
CREATE TABLE bad PARTITION OF b FOR VALUES FROM ('2027-01-05') TO ('2027-01-09')
CREATE TABLE b3 (gone int, price numeric(8,2), trip int, twice numeric GENERATED ALWAYS AS (price * 2) STORED, day date NOT NULL, id int NOT NULL)
ALTER TABLE b ATTACH PARTITION b3 FOR VALUES FROM ('2027-02-01') TO ('2027-03-01')
ALTER TABLE b3 DROP gone
ALTER TABLE b ATTACH PARTITION b3 FOR VALUES FROM ('2027-02-01') TO ('2027-03-01')
ALTER TABLE b3 ADD CONSTRAINT b_price_check CHECK (price > 0)
INSERT INTO b3 (id, day, price, trip) VALUES (200, '2027-02-02', 1, 1), (201, '2027-03-02', 2, 2)
ALTER TABLE b ATTACH PARTITION b3 FOR VALUES FROM ('2027-02-01') TO ('2027-03-01')
ALTER TABLE b ATTACH PARTITION b3 FOR VALUES FROM ('2027-02-01') TO (MAXVALUE)
ALTER TABLE b ATTACH PARTITION b3 DEFAULT
CREATE TABLE calls (n serial, line text)
CREATE FUNCTION log_call() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO calls (line) VALUES (concat_ws(' ', TG_NAME, TG_TABLE_NAME, TG_OP, OLD, NEW.id, NEW.price));
  IF TG_OP = 'INSERT' AND TG_LEVEL = 'ROW' THEN NEW.price := NEW.price + 1; END IF;
  RETURN COALESCE(NEW, OLD); END $$
CREATE TRIGGER br BEFORE INSERT OR UPDATE OR DELETE ON b FOR EACH ROW EXECUTE FUNCTION log_call()
CREATE TRIGGER ar AFTER INSERT OR UPDATE OR DELETE ON b FOR EACH ROW EXECUTE FUNCTION log_call()
CREATE TRIGGER aw AFTER UPDATE OF price ON b FOR EACH ROW WHEN (NEW.price > OLD.price) EXECUTE FUNCTION log_call()
CREATE TRIGGER st AFTER UPDATE ON b EXECUTE FUNCTION log_call()
UPDATE b SET day = '2027-02-09' WHERE id = 2 RETURNING *
UPDATE b SET price = price + 1 WHERE id = 200 RETURNING *
DELETE FROM b WHERE id = 201
SELECT line FROM calls ORDER BY n
SELECT * FROM b3 ORDER BY id
DROP TRIGGER br ON b3
DROP TRIGGER br ON b
ALTER TABLE b DISABLE TRIGGER ar
SELECT tgrelid::regclass::text, tgname, tgenabled, tgparentid <> 0 FROM pg_trigger WHERE NOT tgisinternal AND tgfoid = 'log_call'::regproc ORDER BY 1, 2
DROP FUNCTION log_call CASCADE
-- ALTER TABLE
ALTER TABLE b ADD note text DEFAULT 'old', ALTER note SET DEFAULT 'new', ALTER trip TYPE bigint, ADD CONSTRAINT short CHECK (length(note) < 9)
ALTER TABLE b RENAME note TO remark
ALTER TABLE b RENAME CONSTRAINT short TO brief
INSERT INTO b3 (id, day) VALUES (300, '2027-05-05')
SELECT * FROM b WHERE id IN (1, 2, 300) ORDER BY id
UPDATE b3 SET remark = 'much too long'
ALTER TABLE b3 DROP CONSTRAINT brief
ALTER TABLE b3 DROP CONSTRAINT b3_pkey
DROP INDEX b3_trip_idx
ALTER TABLE b3 ADD x int
ALTER TABLE b3 DROP remark
ALTER TABLE ONLY b ADD x int
ALTER TABLE b DROP day
ALTER TABLE b ALTER day TYPE timestamp
ALTER TABLE b ALTER trip SET NOT NULL
ALTER TABLE b ADD UNIQUE (id)
ALTER TABLE b DROP remark
DROP INDEX b_trip_idx
SELECT c.relname, c.relkind, c.relispartition, pg_get_expr(c.relpartbound, c.oid), pg_get_partkeydef(c.oid), i.inhparent::regclass::text
  FROM pg_class c LEFT JOIN pg_inherits i ON i.inhrelid = c.oid WHERE c.relname LIKE 'b%' AND pg_table_is_visible(c.oid) ORDER BY 1
SELECT conname, contype, conislocal, coninhcount, conparentid <> 0 FROM pg_constraint WHERE conrelid = 'b3'::regclass ORDER BY 1
-- A referenced partitioned table
CREATE TABLE tickets (day date, id int, FOREIGN KEY (id, day) REFERENCES b (id, day) ON UPDATE CASCADE) PARTITION BY HASH (id)
CREATE TABLE tickets0 PARTITION OF tickets FOR VALUES WITH (MODULUS 2, REMAINDER 0)
CREATE TABLE tickets1 PARTITION OF tickets FOR VALUES WITH (MODULUS 2, REMAINDER 1)
INSERT INTO tickets SELECT day, id FROM b WHERE id IN (1, 2, 200)
INSERT INTO tickets VALUES ('2027-01-01', 555)
UPDATE b SET day = '2027-01-01' WHERE id = 200
SELECT * FROM tickets ORDER BY id
DELETE FROM b3 WHERE id = 2
TRUNCATE b3
DROP TABLE b3
ALTER TABLE b DETACH PARTITION b3
DELETE FROM tickets WHERE id = 2
ALTER TABLE b DETACH PARTITION b3
ALTER TABLE b DETACH PARTITION b3
INSERT INTO b3 (id, day, trip) VALUES (1, '2000-01-01', 1)
INSERT INTO b3 (id, day, trip) VALUES (2, '2000-01-01', 99)
DROP TABLE b3, tickets
DROP TABLE b1
SELECT count(*) FROM b
TRUNCATE ONLY b
TRUNCATE b
SELECT count(*) FROM bd
DROP TABLE b
SELECT * FROM b2
-- Lists, expressions, several columns and levels
CREATE TABLE m (r text, a int, b int) PARTITION BY LIST (lower(r))
CREATE TABLE mn PARTITION OF m FOR VALUES IN (NULL, 'n')
CREATE TABLE ms PARTITION OF m FOR VALUES IN ('s', 'e') PARTITION BY RANGE (a, b)
CREATE TABLE ms1 PARTITION OF ms FOR VALUES FROM (-1, MINVALUE) TO (1, 1)
CREATE TABLE ms2 PARTITION OF ms FOR VALUES FROM (1, 1) TO (2, MAXVALUE)
CREATE TABLE msd PARTITION OF ms DEFAULT
INSERT INTO m SELECT r, a, b FROM unnest(ARRAY['N', NULL, 'S']) r, generate_series(0, 3) a, unnest(ARRAY[0, 1, NULL]) b
INSERT INTO ms VALUES ('n', 1, 1)
UPDATE ms SET r = 'n'
SELECT tableoid::regclass::text, * FROM m WHERE a = 1 ORDER BY 1, 2, 3, 4
SELECT count(*) FROM m WHERE lower(r) IS NULL
SELECT count(*) FROM m WHERE lower(r) = 's' AND a = 0 AND b IS NULL
SELECT count(*) FROM m WHERE (a, b) >= (1, 1) AND a < 3
SELECT relid::text, parentrelid::text, isleaf, level FROM pg_partition_tree('m') ORDER BY 1
SELECT relid::text FROM pg_partition_ancestors('ms1') a
SELECT pg_partition_root('ms1')::text, pg_get_partkeydef('m'::regclass), pg_get_expr(relpartbound, oid) FROM pg_class WHERE oid IN ('mn'::regclass, 'ms1'::regclass) ORDER BY 3
CREATE INDEX m_a ON ONLY m (a)
CREATE INDEX mn_a ON mn (a)
CREATE INDEX ms_a ON ms (a)
CREATE INDEX ms_b ON ms (b)
ALTER INDEX m_a ATTACH PARTITION mn_a
SELECT indisvalid FROM pg_index WHERE indexrelid = 'm_a'::regclass
ALTER INDEX m_a ATTACH PARTITION ms_b
ALTER INDEX m_a ATTACH PARTITION ms_a
SELECT indisvalid FROM pg_index WHERE indexrelid = 'm_a'::regclass
SELECT a FROM m ORDER BY a DESC LIMIT 11
-- The hash functions
CREATE TABLE h (i int, l bigint, t text, c char(30), u uuid, d date, s timestamptz, n numeric, f bool) PARTITION BY HASH (i, l, t, c, u, d, s, n, f)
CREATE TABLE h0 PARTITION OF h FOR VALUES WITH (MODULUS 2, REMAINDER 0)
CREATE TABLE bad PARTITION OF h FOR VALUES WITH (MODULUS 3, REMAINDER 1)
CREATE TABLE bad PARTITION OF h FOR VALUES WITH (MODULUS 4, REMAINDER 2)
CREATE TABLE bad PARTITION OF h DEFAULT
CREATE TABLE h1 PARTITION OF h FOR VALUES WITH (MODULUS 6, REMAINDER 1)
CREATE TABLE h3 PARTITION OF h FOR VALUES WITH (MODULUS 6, REMAINDER 3)
CREATE TABLE h5 PARTITION OF h FOR VALUES WITH (REMAINDER 5, MODULUS 6)
INSERT INTO h SELECT nullif(g, 3), g * 12345678901, repeat('x', g + 15), repeat('y', g + 15), md5(g::text)::uuid, date '2000-01-01' + g,
  timestamptz '2000-01-01 00:00Z' + g * interval '1 hour', g * g * g * 12.5, g > 0 FROM generate_series(-15, 15) g
SELECT tableoid::regclass::text, array_agg(l / 12345678901 ORDER BY l) FROM h GROUP BY 1 ORDER BY 1
-- DETACH removes the inherited triggers
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$
CREATE TRIGGER skipper BEFORE INSERT ON m FOR EACH ROW EXECUTE FUNCTION skip_row()
ALTER TABLE m DETACH PARTITION ms
INSERT INTO ms VALUES ('s', 1, 1) RETURNING *
ALTER TABLE m ATTACH PARTITION ms DEFAULT
INSERT INTO ms VALUES ('s', 1, 1) RETURNING *
