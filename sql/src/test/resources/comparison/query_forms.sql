CREATE TABLE t (id int PRIMARY KEY, n int)
INSERT INTO t VALUES (1, 0), (2, 5), (3, NULL)
SELECT id FROM (SELECT id, 1 / n AS ratio FROM t) s ORDER BY id
WITH ratios AS (SELECT id, 1 / n AS ratio FROM t) SELECT count(*) FROM ratios
SELECT j.*, j FROM t a JOIN t b USING (id) AS j
SELECT j.n FROM t a JOIN t b USING (id) AS j
SELECT to_json(s) FROM t s(a, b)
SELECT v.* FROM t, LATERAL (VALUES (t.*), (7, 8)) v
SELECT a.id, b.id FROM t a, t b WHERE (a.id = 1 AND b.n = 5) OR (a.n IS NULL AND b.id < a.id)
SELECT a.id, b.id FROM t a, t b WHERE (a.id = b.id AND b.n = 5) OR (a.id = b.id AND a.n IS NULL)
SELECT DISTINCT ON (id / 2) id, generate_series(1, id) FROM t ORDER BY id / 2, id DESC LIMIT 3
SELECT count(*), unnest('{1,1,2}'::int[]) FROM t GROUP BY unnest('{1,1,2}'::int[])
SELECT coalesce(generate_series(1, 2), 0)
SELECT CASE id WHEN 1 THEN unnest(ARRAY[1]) END FROM t
SELECT count(*) OVER (GROUPS CURRENT ROW) FROM t
SELECT count(*) OVER (ORDER BY x RANGE BETWEEN CURRENT ROW AND 9 FOLLOWING) FROM generate_series(2147483645, 2147483646) x
SELECT (SELECT sum(count(id))) FROM t
DELETE FROM t USING LATERAL (SELECT t.id) s
SELECT ('{"a": 1}'::jsonb)['a'], name(s) FROM (SELECT 'x'::text AS name) s
SELECT ('[1]'::jsonb)[true]
WITH RECURSIVE r(x) AS (WITH s AS (SELECT id FROM t) SELECT min(id) FROM s UNION SELECT id FROM r, s WHERE id = x + 1) TABLE r
WITH RECURSIVE r(x) AS (SELECT 2 UNION ALL (WITH p AS (TABLE r) SELECT a.x * b.x FROM p a JOIN p b USING (x) WHERE x < 99)) TABLE r
WITH RECURSIVE r(x) AS (SELECT 1 UNION SELECT id FROM r FULL JOIN t ON id = x) TABLE r
SELECT power(-1::float8, '-inf'), '\141'::"char", round(4e131071, -131072), |/ 16::float8
SELECT format('%*s|%-*s|%*s|%1$*3$s', 3, 'a', 2, 'b', -2, 'c')
SELECT array_position(ARRAY[1, 2, 1], 1, 2), string_agg(int4 '1'::text::bytea, '-') FROM t
SELECT j @? '$.a.b', j @? 'lax $.a[1]."b"[0]', j @? '$.*[*].c', jsonb_path_exists(j, '$[1]') FROM (SELECT jsonb '{"a": [1, {"b": 2}]}' j) s
SELECT extract(julian FROM date '1999-12-31'), extract(julian FROM timestamp '2020-01-01 06:00')
SELECT date '991231', date '2024.060', date 'J2451545', timestamp '240305 101112'
SELECT date '1999-08-Jan'
SELECT date '13/01/2024'
SELECT time '12:00 Asia/Tokyo'
SELECT time '2020-01-01 12:00 Asia/Tokyo'
SELECT interval 'P0002-10-15T10:30:20', interval 'P00021015T103020', interval 'PT10:30'
SELECT interval '01:00:00 5 ms'
SELECT timestamp '2013-01-01' AT TIME ZONE 'MSK' AT TIME ZONE 'UTC', timestamp '2009-07-01' AT TIME ZONE 'MSK' AT TIME ZONE 'UTC'
SELECT to_char(timestamp '0044-03-15 BC', '\"YY\" "\\ \"Q\"" b.c.'), to_char(7, 'FM9.')
SELECT to_date('44 B.C. 3 15', 'YYYY B.C. MM DD'), to_date('20000-0102', 'YYYY-MMDD'), to_date(' 2001 + Jan', 'YYYY/Mon')
SELECT to_date('2024031', 'YYYYMMDD'), to_timestamp('2001 -02', 'YYYY TZH') AT TIME ZONE 'UTC'
SELECT to_date('20241', 'YYYYMMDD')
SELECT to_date('1 Feb', 'MM Mon')
SELECT to_timestamp('24:00', 'HH24:MI')
SELECT to_timestamp('23:59:60', 'HH24:MI:SS')
SELECT to_timestamp('2001-01-01 1:2:3.4 +1', 'YYYY-MM-DD HH24:MI:SS.MS TZH') AT TIME ZONE 'UTC'
SELECT EXCEPT SELECT
SELECT jsonb_contains('[1, 2]', '[1]'), jsonb_contained('[1, 2]', '[1]')
SELECT format_type('bpchar'::regtype, -1), format_type('bpchar'::regtype, NULL)
INSERT INTO t VALUES ((ROW(4, 4)).*), (5, 5) RETURNING *
SELECT to_date('', 'YYYY'), to_date('24', 'YY')
SELECT regexp_replace('aXaxa', 'x|^a', '-', 2, 0, 'i'), regexp_replace('aaa', 'a', '-', 2), regexp_count('aaa', 'a', 9), regexp_count('aA', 'a', 1, 'i')
SELECT regexp_substr('a1b2', '(.)(\d)', 1, 2, '', 2), regexp_substr('a1', '\d', 1, 1, '', 1), regexp_substr('a1', '\d', 1, 2)
SELECT regexp_substr('a', 'a', 0)
SELECT substring('aabb' SIMILAR 'a*#"%#"b*' ESCAPE '#'), substring('abc' FROM '%#"b%' FOR '#'), substring('abc' FROM 'a_' FOR '#')
SELECT row_to_json(ROW(1, ARRAY[2, 3]), true), array_to_json(ARRAY[1, 2], true)
SELECT * FROM json_populate_recordset(NULL::record, '[{"a": 1}, {}]') AS r(a int)
CREATE TYPE fare_class AS ENUM ('first')
SELECT '_fare_class'::regtype::text, '"pg_catalog"."_int4"'::regtype::text, to_regtype('_missing')::text
-- Two spellings of one expression are equal.
create table departures (local_time timestamp(3), instant timestamptz, station text)
insert into departures values ('2024-03-01 23:30', '2024-03-01 23:30+00', ' Bern'), ('2024-03-01 08:00', '2024-03-01 08:00+00', 'Bern'), ('infinity', '-infinity', null)
select date(local_time), count(*) from departures group by local_time::date
select cast(instant as date), count(*) from departures group by date(instant) having pg_catalog.date(instant) > '2000-01-01'
select distinct date(local_time) from departures order by local_time::date
select distinct on (date(instant)) instant::date from departures order by instant::date
select text(local_time), count(*) from departures group by local_time::text
select trim(station), count(*) from departures group by btrim(station)
select substring(station from 2 for 2), count(*) from departures group by substring(station, 2, 2)
select instant at time zone 'CET', count(*) from departures group by timezone('CET', instant)
select station like 'B%', station != 'Bern' from departures group by station ~~ 'B%', station <> 'Bern'
create table daily_reports (created_at timestamp)
create unique index on daily_reports (date(created_at))
create index on departures (date(instant))
insert into daily_reports values ('2024-03-01 08:00'), ('2024-03-01 09:00') on conflict ((created_at::date)) do nothing
-- The date of a literal ignores its offset.
select date('2020-01-02 23:00-11'), date(('2020-01-02 01:00+11')), pg_catalog.date('2020-01-02 23:00-11'), date('2020-01-02 23:00-11'::timestamptz)
create view season_start as select date('2020-01-02 23:00-11')
select * from season_start
create table seasons (id int, first_day date default date('2020-01-02 23:00-11'))
create unique index on seasons (id) where first_day > date('2020-01-01')
insert into seasons values (1) returning first_day
insert into seasons values (1)
create function get_season_start() returns date language sql return date('2020-01-02 23:00-11')
select get_season_start()
-- A year with a comma, and the suffix SP, which has no effect.
select to_char(date '2024-12-30', 'Y,YYY FMy,yyy Y,YYYth DDSP DDsp YY,YYY'), to_char(date '0044-03-15', 'Y,YYY FMY,YYY')
-- NULLIF keeps the type of its first argument.
create table readings (day date, taken_at timestamp, level real)
create index on readings (nullif(day, taken_at))
insert into readings values ('2024-01-31', '2024-01-31 00:00', 0.1), ('2024-02-01', '2024-02-01 08:00', 0), (null, null, null)
select nullif(day, now()), nullif(day, taken_at), nullif(taken_at, now()), nullif(level, 0), nullif(day + 1, now()) from readings order by day
select nullif(day, taken_at), nullif(max(taken_at), now()), nullif(sum(level), 0.5) from readings group by nullif(day, taken_at) order by 1
select nullif(day, taken_at) from readings where nullif(day, taken_at) = '2024-02-01 08:00'
create table visits (day date, starts_at timestamp default '2024-01-01', hit_count int default 1)
create unique index on visits (nullif(day, starts_at)) where nullif(day, starts_at) is not null
insert into visits values ('2024-01-31')
insert into visits values ('2024-01-31') on conflict (nullif(day, starts_at)) where nullif(day, starts_at) is not null do update set hit_count = 2 returning nullif(day, starts_at), hit_count
create function add_visit() returns text language sql begin atomic insert into visits values ('2024-01-31') on conflict (nullif(day, starts_at)) where nullif(day, starts_at) is not null do update set hit_count = 3 returning nullif(day, starts_at)::date::text; end
select add_visit()
create procedure advance_day(inout day date) language sql begin atomic select nullif(day, now()) + 1; end
call advance_day('2024-01-31')
create procedure format_day(day date, inout label text) language sql as 'select day::text'
call format_day(nullif(date '2024-01-31', now()), null)
create view known_readings as select nullif(day, now()), nullif(nullif(day, taken_at), now())+1 as next_day, nullif(day,taken_at)as day, nullif(taken_at, now())::date as taken_on from readings
select * from known_readings order by 1
create view daily_readings as select nullif(day, taken_at), nullif(max(day), now()) as last_day, (select nullif(day, starts_at) from visits) as visited_on from readings group by nullif(day, taken_at)::date order by nullif(day, taken_at)
select * from daily_readings
alter table readings rename day to taken_on
select day from known_readings order by 1
select to_char(date '2024-12-30', 'Y,yyy')
