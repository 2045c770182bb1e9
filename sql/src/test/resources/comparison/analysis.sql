-- Scopes of ids, placeholders, and casts that the analyzer leaves to the consumer of a query.
create type fare as enum ('saver', 'flex')
create table trips (id int primary key, dropped int, code varchar(5), day date, starts_at timestamp, price numeric(6,2), share real, kind fare, stops int[], details jsonb)
alter table trips drop column dropped
insert into trips values (1, 'a', '2024-01-31', '2024-01-31', '1.005', 0.5, 'saver', '{1,2}', '{"a": 1}'),
  (2, 'b', '2024-02-01', '2024-02-01 08:00', 2, 1.5, 'flex', '{3}', '{"a": [2]}'), (3, null, null, null, null, null, null, null, null)
create table legs (trip_id bigint, id smallint, code text, primary key (trip_id, id))
insert into legs select t, l, chr(96 + t) from generate_series(1, 2) t, generate_series(1, 3) l
select nullif(day, starts_at), nullif(starts_at, now()), nullif(share, 0.5), nullif(share, 1), nullif(id::int2, 2), nullif(id, 1.0), nullif(code, 'a'), nullif(price, 2) from trips order by id
select nullif('a'::name, 'b'::text), nullif('a', 'b'), nullif(null, 1), nullif('saver', kind), nullif(day, now()), nullif(now(), day) is null from trips where id = 2
select nullif(nullif(id, 1), nullif(2, id + 1)), nullif(id + 1, (select nullif(max(id), 0) from legs)) from trips order by id
select date('2020-01-02 23:00-11'), date('2020-01-02'), date(starts_at) from trips where id = 2
select id from trips where id + 1 in (2, 9, id * 2 - 1) order by 1
select id from trips where id + 0 not in (2, 9, length(code)) order by 1
select id + 1 between (id * 2 between 1 and 4)::int + 2 and case id + 1 when 3 then 9 else 2 end from trips order by id
select id + 1 between symmetric (select max(id) from legs) and id * 2 from trips order by id
select case id + 1 when case id * 2 when 2 then 2 end then 'x' when 3.0 then 'y' end from trips order by id
select case (id, day) when (1, date '2024-01-31') then 'x' else 'y' end from trips where id < 3 order by id
select (id + 1 in (select id from legs)) in (select id > 1 from legs) from trips order by id
select id from trips where (id + 1 between 2 and 3, id) in (select true, trip_id from legs) order by 1
select (id, 'a') = (select trip_id, code from legs where id = 1 and trip_id = 1), (id, code) < (select 2, 'c'::text), (id, code) <> (select 1, 'a'::text) from trips order by id
select (id, code) = (select trip_id, code from legs where false) from trips order by id
select (id, code) = (select 1) from trips
select '1' in (id, price), '2024-01-31' between day and starts_at from trips order by id
select count(*) in (3, 4, count(code)), 3 in (count(*), 1, 2) from trips
select (select count(*) from legs l where l.trip_id = t.id), (select max(code) from trips l where l.id < t.id) from trips t order by id
select * from (select (select 1 from legs a limit 1) x from trips b where id = 1) s, trips c join legs d on d.id = (select max(e.id) from legs e where e.trip_id = c.id) and d.trip_id = c.id order by 2
select (select sum(t.id) + count(*) from legs), (select (select max(t.id + l.id)) from legs l limit 1) is null from trips t group by t.id order by 1
select (select max(t.id)) from trips t
select (select max(t.id) filter (where t.code > 'a') from legs limit 1) from trips t
select (select max(sum(t.id))) from trips t
select id from trips t where (select max(t.id)) > 1
select code, (select t.day) from trips t group by code
select code, (select t.code || l.code from legs l order by 1 limit 1) from trips t group by code order by 1
select lower(code::text), count(*) from trips group by lower(code) order by 1
select id::bigint + 1 from trips group by id::bigint order by 1
select t, count(*) from legs t group by trip_id, id order by trip_id, id
select t from legs t group by trip_id
select code, count(*) from trips join legs using (code) group by code order by 1
select id, count(*) from trips full join legs using (id) group by id having id > 1 order by 1
select j.id, j from trips join legs using (id) as j where trip_id = 1 order by 1
select distinct code::text from trips order by code::text
select distinct on (lower(code)) id from trips order by lower(code::text), id
select 'x' as label, count(*) from trips group by label order by label
select '1' union select 2 order by 1
select null union all select null union all select 1
select 'flex' union select kind from trips order by 1
select row(1, 2) union all select row(3, 4)
select 'x' union select 1
select id from trips union select id from legs order by id desc limit (select count(*) - 1 from trips)
select id from trips limit id
with a as (select id from trips), b as (select a.id from a, a a2 where a.id = a2.id) select (with a as (select 7 id) select sum(a.id + b.id) from a, b), (select count(*) from b)
with recursive a(n) as (select 1 union all (with recursive b(m) as (select 1 union all select m + 1 from b where m < 2) select n + m from a, b where n < 3)) select * from a order by 1
with recursive a(n) as (select 1 union select 2), b(n) as (select n from a union select n + 1 from b where n < 4) table b order by 1
select id, lag(price) over w, lead(code, 1, 'none') over w, lag(id, 1, 0.5) over w, ntile(2) over w, sum(id) filter (where id > 1) over w from trips window w as (order by id) order by id
select count(*) over (order by day range between '1 day' preceding and current row), count(*) over (order by id desc range between 1 preceding and '1' following) from trips order by id
create function list_trips(first_id int default 1, variadic ids int[] default '{2}') returns setof trips language sql as $$select * from trips where id = first_id or id = any(ids);$$
select code, ordinality from list_trips() with ordinality order by id
select x.b, (x).b, to_json(x) ->> 'id' from list_trips(3, 1, 2) x (a, b) order by a
select (list_trips(3)).code order by 1
select a.details, b from unnest(array(select t from trips t where id = 1)) a, unnest(a.stops) b order by 2
select * from unnest(array(select l from legs l where id = 1 order by trip_id), array(select l from legs l where id = 2 and trip_id = 2))
select (row(1, '2', 'x')::legs).id + 1, (l::legs).code, row(1, 1, null)::legs = row(1, 1, null)::legs from legs l where id = 1 and trip_id = 1
select s, s is null from trips left join (select null::int a) s on id = 1 order by id
create view leg_counts as select trip_id, count(*) as leg_count from legs group by 1
create view doubled as select a.trip_id, a.leg_count + b.leg_count as total from leg_counts a join leg_counts b using (trip_id)
select id, (select total from doubled where trip_id = t.id), d from trips t left join doubled d on d.trip_id = t.id + 1 order by 1
create procedure count_legs(inout total bigint) language plpgsql as $$begin total := total + 1; end$$
call count_legs(total => 1)
insert into trips (id, day, kind, stops[1], stops[2]) select 4, '2024-03-01', 'flex', '5', 6.4 returning day, kind, stops
insert into trips (id, code) select 5, 'too long'
insert into trips (id, day) select 5, '2024-03-01' order by 2
insert into trips (id, price) select distinct 4.6, trip_id / 3.0 from legs where trip_id = 1 returning id, price
update trips set (price, share) = (select count(*), max(id) / 2.0 from legs where trip_id = trips.id), stops[1] = '9', stops[2] = 8, details['a'] = '5' where id = 1 returning price, share, stops, details
update trips set stops[1] = 1, stops = '{}'
update trips set (code, day) = (select 1, 2)
update trips set code = 'z' from lateral (select trips.id) s
with moved as (delete from legs where trip_id = 2 returning *) insert into legs select 3, id, code from moved on conflict on constraint legs_pkey do update set code = excluded::text returning legs
insert into legs as l values (1, 1, 'n') on conflict (id, trip_id) do update set code = l::text || (select excluded.code) returning code
