-- The text of stored definitions, and what depends on them.
CREATE TYPE fare AS ENUM ('full', 'half')
CREATE FUNCTION add_fee(cents int, fee int DEFAULT 5) RETURNS int IMMUTABLE RETURN cents + fee
CREATE TABLE trips (id bigserial PRIMARY KEY, code varchar(8) DEFAULT 'none', name text DEFAULT upper('a') || 'b',
    price numeric(8, 2) DEFAULT 0, rate float8 DEFAULT 1.5, delay int DEFAULT -1, kind fare DEFAULT 'half', day date DEFAULT current_date,
    departs_at timestamptz DEFAULT now() + interval '1 day', created_at timestamp DEFAULT (now() AT TIME ZONE 'utc'),
    tags text[] DEFAULT '{}', details jsonb DEFAULT '{"a":1}', is_open bool DEFAULT TRUE, n1 varchar(9) DEFAULT NULL, n2 text DEFAULT NULL::text, since date DEFAULT 'Jan 2 2020',
    doubled numeric GENERATED ALWAYS AS (price * 2) STORED,
    CONSTRAINT c1 CHECK (price >= 0), CONSTRAINT c2 CHECK (code IN ('none', 'x')), CONSTRAINT c3 CHECK (length(name) BETWEEN 1 AND 9),
    CONSTRAINT c4 CHECK (id > 0 AND (delay < 5 OR NOT is_open)), CONSTRAINT c5 CHECK (kind <> 'full' OR name LIKE 'A%'),
    CONSTRAINT c6 CHECK ((delay + 1) * 2 - delay / 3 <> add_fee(delay)), CONSTRAINT c7 CHECK (delay NOT IN (7, 8)),
    CONSTRAINT c8 CHECK (CASE WHEN is_open THEN day IS NOT NULL ELSE true END), CONSTRAINT c9 CHECK (trim(name) <> '' AND extract(year FROM day) > 2000))
CREATE TABLE seats (id bigint, number int, note text, CONSTRAINT seat_key UNIQUE (id, number))
CREATE INDEX by_name ON trips (lower(name), (delay + 1) DESC, coalesce(name, '')) WHERE is_open AND kind = 'half'
CREATE INDEX by_detail ON trips ((details ->> 'a'), (code::int)) WHERE code <> 'none'
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
CREATE TRIGGER changed BEFORE UPDATE ON seats FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.* AND NEW.number > 0) EXECUTE FUNCTION keep_row()
CREATE VIEW v1 AS SELECT t.id, count(*) AS seat_count, max(s.number) FILTER (WHERE s.note <> '') FROM trips t LEFT JOIN seats s ON s.id = t.id
    WHERE t.kind = 'half' GROUP BY t.id HAVING count(*) > 1 ORDER BY 2 DESC, t.name LIMIT 5 OFFSET 1
CREATE VIEW v2 (trip, seat) AS SELECT id, number FROM trips JOIN seats USING (id) WHERE EXISTS (SELECT 1 FROM seats WHERE number = delay)
CREATE VIEW v3 AS WITH late AS (SELECT id FROM trips WHERE delay > 0) SELECT id FROM late UNION ALL SELECT id FROM seats
CREATE VIEW v4 AS SELECT id, CASE kind WHEN 'full' THEN 1 ELSE 2 END AS share, rank() OVER (PARTITION BY kind ORDER BY price), n
    FROM trips, generate_series(1, 3) n WHERE id IN (SELECT id FROM seats)
CREATE VIEW v5 AS TABLE seats
CREATE FUNCTION count_seats(trip bigint) RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM seats WHERE id = trip; END
CREATE PROCEDURE sell_seat(trip bigint, seat int) BEGIN ATOMIC
    INSERT INTO seats VALUES (trip, seat) ON CONFLICT ON CONSTRAINT seat_key DO UPDATE SET note = excluded.note;
    UPDATE trips SET delay = delay + 1 WHERE id = trip; DELETE FROM seats WHERE number < 0; END
CREATE FUNCTION list_definitions() RETURNS SETOF text LANGUAGE sql AS $$
    SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
    UNION ALL SELECT pg_get_constraintdef(oid, is_pretty) FROM pg_constraint, unnest(ARRAY[true, false]) is_pretty WHERE conname LIKE 'c_'
    UNION ALL SELECT pg_get_indexdef(oid, 0, is_pretty) FROM pg_class, unnest(ARRAY[true, false]) is_pretty WHERE relname LIKE 'by\_%'
    UNION ALL SELECT pg_get_viewdef(oid, is_pretty) FROM pg_class, unnest(ARRAY[true, false]) is_pretty WHERE relname LIKE 'v_'
    UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'changed'
    UNION ALL SELECT pg_get_functiondef(oid) FROM pg_proc WHERE proname IN ('add_fee', 'add_charge', 'count_seats', 'sell_seat')$$
SELECT text FROM list_definitions() text WHERE text ~ '^CHECK'
SELECT text FROM list_definitions() text WHERE text ~ '^CREATE (INDEX|TRIGGER)'
SELECT text FROM list_definitions() text WHERE text ~ '^CREATE OR REPLACE F'
SELECT substr(text, 95) FROM list_definitions() text WHERE text ~ '^CREATE OR REPLACE P'
SELECT text FROM list_definitions() text WHERE text ~ '^ .*FILTER'
SELECT text FROM list_definitions() text WHERE text ~ '^ .*(EXISTS|UNION)'
SELECT text FROM list_definitions() text WHERE text ~ '^ .*(OVER|note\s+FROM)'
SELECT text FROM list_definitions() text WHERE text !~ '^( |CHECK|CREATE)'
-- Renames change only the text.
ALTER TYPE fare RENAME VALUE 'half' TO 'reduced'
ALTER TABLE trips RENAME delay TO note
ALTER TABLE trips RENAME TO late
ALTER TABLE seats RENAME number TO delay
ALTER TABLE seats RENAME CONSTRAINT seat_key TO seat_once
ALTER TABLE seats ADD price int
ALTER FUNCTION add_fee RENAME TO add_charge
SELECT text FROM list_definitions() text WHERE text ~ '^CHECK'
SELECT text FROM list_definitions() text WHERE text ~ '^CREATE (INDEX|TRIGGER)'
SELECT text FROM list_definitions() text WHERE text ~ '^CREATE OR REPLACE F'
SELECT substr(text, 95) FROM list_definitions() text WHERE text ~ '^CREATE OR REPLACE P'
SELECT text FROM list_definitions() text WHERE text ~ '^ .*FILTER'
SELECT text FROM list_definitions() text WHERE text ~ '^ .*(EXISTS|UNION)'
SELECT text FROM list_definitions() text WHERE text ~ '^ .*(OVER|note\s+FROM)'
SELECT text FROM list_definitions() text WHERE text !~ '^( |CHECK|CREATE)'
CALL sell_seat(1, 2)
SELECT count_seats(1), * FROM v5
-- A standard body keeps its objects.
CREATE TABLE fees (cents int, name text)
CREATE FUNCTION get_fee() RETURNS int RETURN (SELECT cents FROM fees)
SELECT refobjid::regclass, refobjsubid FROM pg_depend WHERE objid = 'get_fee'::regproc AND refclassid = 'pg_class'::regclass
SELECT refobjid::regclass, refobjsubid, deptype FROM pg_depend JOIN pg_rewrite r ON r.oid = objid WHERE ev_class = 'v2'::regclass AND refobjsubid > 0
DROP TABLE fees
ALTER TABLE fees DROP cents
ALTER TABLE fees ALTER cents TYPE bigint
ALTER TABLE fees DROP name
ALTER TABLE seats DROP CONSTRAINT seat_once
DROP TABLE fees CASCADE
SELECT get_fee()
CREATE FUNCTION get_fee() RETURNS int RETURN (SELECT cents FROM fees)
CREATE PROCEDURE create_fees() BEGIN ATOMIC CREATE TABLE fees (cents int); END
CREATE OR REPLACE FUNCTION add_charge(cents int, fee int) RETURNS int IMMUTABLE RETURN cents + fee
CREATE OR REPLACE FUNCTION add_charge(price int, fee int DEFAULT 5) RETURNS int IMMUTABLE RETURN price + fee
-- Row types follow their tables.
CREATE TABLE legs (trip int, stop text)
INSERT INTO legs VALUES (1, 'Bern')
CREATE TYPE deck AS ENUM ('lower', 'upper')
CREATE FUNCTION list_legs() RETURNS SETOF legs LANGUAGE sql AS 'SELECT * FROM legs'
CREATE FUNCTION format_leg(leg legs DEFAULT ROW(2, 'Thun')) RETURNS text RETURN leg::text
CREATE VIEW w1 AS SELECT (ROW(1, 'a')::legs)::text AS built, format_leg(l) AS passed, format_leg() AS defaulted, to_jsonb(l) AS whole FROM legs l
CREATE VIEW w2 AS SELECT stop, ordinality FROM list_legs() WITH ORDINALITY
CREATE VIEW w3 AS SELECT to_jsonb(u) ->> 'ordinality' AS number FROM list_legs() WITH ORDINALITY u
CREATE VIEW w4 AS SELECT stop FROM jsonb_populate_record(NULL::legs, '{"stop": "Chur"}')
CREATE VIEW w5 AS SELECT id FROM jsonb_to_record('{"id": 1}') AS r (id int, level deck)
CREATE FUNCTION copy_legs() RETURNS SETOF legs BEGIN ATOMIC SELECT l FROM legs l; END
ALTER TABLE legs ADD level deck DEFAULT 'upper'
ALTER TABLE legs RENAME stop TO station
SELECT * FROM w1, w2, w4, w5, copy_legs()
SELECT * FROM w3
ALTER TABLE legs DROP level
DROP TYPE deck
DROP TYPE deck CASCADE
SELECT * FROM w1, w2, w4, copy_legs()
TABLE w5
-- Forms whose printed text must be valid.
CREATE VIEW x1 AS SELECT string_agg(DISTINCT code, ',' ORDER BY code) FROM late
SELECT count(*) FROM (VALUES (1, ROW(1, 2)), (1, NULL)) v
CREATE TABLE counted (a int, b int GENERATED ALWAYS AS (num_nulls(counted)) STORED)
SELECT j.* FROM seats a JOIN seats b USING (id) AS j FOR UPDATE OF j
CREATE VIEW x2 AS SELECT to_jsonb(j.*) FROM seats a JOIN seats b USING (id) AS j
DO $$ BEGIN EXECUTE 'CREATE VIEW x3 AS ' || pg_get_viewdef('x2'); END $$
