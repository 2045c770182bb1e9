CREATE EXTENSION btree_gist
CREATE TABLE fares (code text, valid daterange DEFAULT '[2027-01-01,)', prices numrange, hours tsmultirange, zones int4range[], PRIMARY KEY (code, valid))
INSERT INTO fares VALUES ('a', '[2027-01-01,2027-06-30]', '[1.50,3)', '{[2027-01-01 08:00,2027-01-01 10:00)}', '{"[1,3)",empty}'), ('a', 'empty', '[1.5,3.0)', '{}', NULL), ('b', '(,2026-01-01)', '(,)', NULL, '{}')
INSERT INTO fares (code) VALUES ('c') RETURNING *
INSERT INTO fares (code, valid) VALUES ('a', '[2027-01-01,2027-07-01)')
CREATE INDEX ON fares (prices DESC)
CREATE INDEX ON fares (hours)
SELECT * FROM fares ORDER BY valid DESC, code
SELECT code, prices FROM fares WHERE prices = '[1.5,3)' ORDER BY valid
SELECT code FROM fares WHERE hours > '{}'
SELECT count(DISTINCT prices), count(DISTINCT hours), range_agg(valid), range_intersect_agg(valid) FROM fares
SELECT to_jsonb(f), f::text FROM fares f ORDER BY code, valid
SELECT code FROM fares WHERE valid @> date '2027-03-01' AND valid && '[2027-02-01,)' ORDER BY 1
SELECT unnest(int4multirange(int4range(1, 9)) - int4multirange(int4range(2, 4), int4range(6, 7)))
SELECT int4multirange(), int4range(NULL, NULL), int4range('[1,2]'), int4multirange('[1,2)', NULL)
SELECT int4multirange(), int4range(NULL, NULL), int4range('[1,2]'), int4multirange(NULL::int4range)
SELECT int4range(1, 2) @> 1::bigint
SELECT int4range(1, 2) && int8range(1, 2)
SELECT 1 <@ '[1,2)'
SELECT rngtypid::regtype, rngsubtype::regtype, rngmultitypid::regtype, r.typtype, m.typtype, r.typarray, m.typarray FROM pg_range JOIN pg_type r ON r.oid = rngtypid JOIN pg_type m ON m.oid = rngmultitypid ORDER BY rngtypid
CREATE VIEW summer AS SELECT code FROM fares WHERE valid -|- '[2027-07-01,2027-09-01)' OR lower(prices) > 1
SELECT pg_get_viewdef('summer')
-- Exclusion constraints
CREATE TABLE seat_legs (id int PRIMARY KEY, run_id int, seat int, legs int4range, state text DEFAULT 'sold', EXCLUDE USING gist (legs WITH &&, run_id WITH =, seat WITH =) WHERE (state <> 'cancelled'))
INSERT INTO seat_legs VALUES (1, 7, 12, '[1,4)'), (2, 7, 12, '[4,6)'), (3, 7, 13, '(,)'), (4, 7, 12, 'empty'), (5, 7, 12, 'empty'), (6, 7, 12, NULL), (7, 7, NULL, '[1,4)'), (8, 7, NULL, '[1,4)')
INSERT INTO seat_legs VALUES (9, 7, 12, '[3,5)')
INSERT INTO seat_legs VALUES (9, 7, 12, '[2,3)')
INSERT INTO seat_legs VALUES (9, 7, 12, '(,)')
INSERT INTO seat_legs VALUES (9, 7, 13, '[100,101)')
INSERT INTO seat_legs VALUES (9, 7, 12, '[3,5)', 'cancelled')
UPDATE seat_legs SET state = 'sold' WHERE id = 9
UPDATE seat_legs SET legs = '[0,4)', id = 11 WHERE id = 1
UPDATE seat_legs SET legs = '[0,5)' WHERE id = 11
INSERT INTO seat_legs VALUES (12, 7, 12, '[5,8)'), (13, 7, 12, '[6,8)'), (14, 7, 12, '[7,9)'), (13, 8, 1, '[1,2)') ON CONFLICT DO NOTHING RETURNING id
INSERT INTO seat_legs VALUES (12, 7, 12, '[5,8)') ON CONFLICT (id) DO NOTHING
INSERT INTO seat_legs VALUES (12, 7, 12, '[5,8)') ON CONFLICT (legs, run_id, seat) WHERE state <> 'cancelled' DO NOTHING
INSERT INTO seat_legs VALUES (12, 7, 12, '[5,8)') ON CONFLICT ON CONSTRAINT seat_legs_legs_run_id_seat_excl DO NOTHING
INSERT INTO seat_legs VALUES (12, 7, 12, '[5,8)') ON CONFLICT ON CONSTRAINT seat_legs_legs_run_id_seat_excl DO UPDATE SET state = 'x'
SELECT id FROM seat_legs WHERE run_id = 7 AND seat = 12 AND legs && '[3,7)' AND state <> 'cancelled' ORDER BY id
SELECT contype, conkey, pg_get_constraintdef(oid), pg_get_constraintdef(oid, true), pg_get_indexdef(conindid), pg_get_indexdef(conindid, 1, true) FROM pg_constraint WHERE conrelid = 'seat_legs'::regclass ORDER BY conname
SELECT indisunique, indisexclusion, indkey, amname FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam WHERE indrelid = 'seat_legs'::regclass ORDER BY 1
SELECT constraint_name FROM information_schema.table_constraints WHERE table_name = 'seat_legs' AND constraint_type <> 'CHECK'
CREATE TABLE referrers (run_id int, seat int, legs int4range, FOREIGN KEY (run_id, seat, legs) REFERENCES seat_legs (run_id, seat, legs))
DROP INDEX seat_legs_legs_run_id_seat_excl
ALTER TABLE seat_legs ALTER legs TYPE text
ALTER TABLE seat_legs ALTER seat TYPE bigint USING 1
ALTER TABLE seat_legs ALTER seat TYPE bigint
INSERT INTO seat_legs VALUES (20, 7, 12, '[2,3)')
ALTER TABLE seat_legs ADD EXCLUDE USING gist (run_id WITH =, legs WITH &&)
ALTER TABLE seat_legs DROP COLUMN seat
INSERT INTO seat_legs VALUES (20, 7, '[2,3)')
CREATE TABLE shifts (driver int, first_hour int, last_hour int, CONSTRAINT one_shift EXCLUDE USING gist (driver WITH =, int4range(first_hour, last_hour, '[]') WITH OPERATOR(pg_catalog.&&)) DEFERRABLE)
INSERT INTO shifts VALUES (1, 0, 3), (1, 4, 7), (1, 8, 11)
UPDATE shifts SET first_hour = first_hour + 2, last_hour = last_hour + 2
UPDATE shifts SET last_hour = last_hour + 1
INSERT INTO shifts VALUES (1, 0, 3) ON CONFLICT DO NOTHING
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'one_shift'
CREATE TABLE berths (cabin int, sex text, legs int4range, days datemultirange, EXCLUDE USING gist (cabin WITH =, sex WITH <>, days WITH &&, legs WITH &&))
INSERT INTO berths VALUES (1, 'f', '[1,9)', '{[2027-01-01,2027-01-02),[2027-01-05,2027-01-06)}'), (1, 'f', '[2,3)', '{(,2027-01-02)}'), (1, 'm', '[3,4)', '{[2027-01-03,2027-01-04)}')
INSERT INTO berths VALUES (1, 'm', '[7,8)', '{[2027-01-05,)}')
CREATE TABLE slots (code text, span numrange, EXCLUDE (lower(code) WITH =), EXCLUDE USING gist (span WITH -|-))
INSERT INTO slots VALUES ('a', '[1,2)'), ('b', '(2,3)')
INSERT INTO slots VALUES ('A', NULL)
INSERT INTO slots VALUES ('c', '[3,4)')
ALTER TABLE slots ADD EXCLUDE USING gist (span WITH @>)
ALTER TABLE slots ADD EXCLUDE (span WITH &&)
ALTER TABLE slots ADD EXCLUDE USING gist (code WITH &&)
