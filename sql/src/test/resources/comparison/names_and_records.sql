-- An index on a cast that keeps the value (varchar to text, integer to bigint) changes no result.
create schema index_on_identity_cast
set search_path = index_on_identity_cast
create table users (id integer primary key, email varchar(80), credit integer)
insert into users values (1, 'ada@example.com', 5), (2, 'ben@example.com', 6)
create index on users ((email::text))
create index on users ((credit::bigint))
select id, email from users where email = 'ada@example.com'
select id, email from users order by email
select count(*) from users where email like 'ada%'
select max(credit) from users
create table recipients (id integer primary key, email text)
insert into recipients select id, email from users where email >= 'b'
select * from recipients
-- Two EXISTS conditions with the same text are both applied when their names denote different WITH queries.
create schema equal_subquery_text_drops_filter
set search_path = equal_subquery_text_drops_filter
create table trips (id integer primary key, is_published boolean, is_selected boolean)
insert into trips values (1, true, true), (2, false, true), (3, true, false)
create view published_trips as
  with matches as (select id from trips where is_published limit 10)
  select t.id from trips t where exists (select 1 from matches m where m.id = t.id)
with matches as (select id from trips where is_selected limit 10)
  select t.id from published_trips t where exists (select 1 from matches m where m.id = t.id) order by t.id
select * from (select a.id as x, b.id as y from trips a, trips b where exists (select from trips t where t.id = a.id and t.id + 1 = b.id)) s,
  lateral (select y as id) a, lateral (select x as id) b where exists (select from trips t where t.id = a.id and t.id + 1 = b.id)
with m as (select 1 as id) select * from (with m as (select 2 as id) select id from trips where id = (select id from m) or id = 3) s
  where id = (select id from m) or id = 3
select (select max(id) from trips t where t.id < o.id), count(*) from trips o group by (select max(id) from trips t where t.id < o.id)
-- A string literal before BETWEEN or IN takes the type of each bound or element separately.
create schema string_literal_compared_with_two_types
set search_path = string_literal_compared_with_two_types
create table fares (id integer primary key, valid_from date, valid_until timestamp)
insert into fares values (1, '2027-01-01', '2027-01-08 09:00')
select 'valid', count(*) from fares where '2027-01-08 17:30' between valid_from and valid_until and id = 1
select 'valid', count(*) from fares where id = 1 and '2027-01-08 17:30' between valid_from and valid_until
select 'listed', count(*) from fares where id = 1 and '2027-01-08 09:00' in (valid_from, valid_until)
delete from fares where id = 1 and '2027-01-08 17:30' not between valid_from and valid_until
create table closures (id integer primary key, starts_at timestamp, ends_on date)
insert into closures values (1, '2027-01-08 09:00', '2027-01-10')
create view evening_closures as select id from closures where '2027-01-08 17:30' between starts_at and ends_on
select 'view', count(*) from evening_closures
select count(*) from closures where id = 1 and ('2027-01-08 09:00', 1) in ((ends_on, id), (starts_at, id))
select count(*) from closures where id = 1 and '2027-01-08 17:30' between symmetric ends_on and starts_at
select count(*) from closures where id = 1 and '2027-01-08 10:00+02' between starts_at and starts_at::timestamptz
create view shifted as select id from closures where '2027-01-08 10:00+02' between starts_at and starts_at::timestamptz
select * from shifted
select count(*) from closures where id = 1 and '0.1' in (id::float4, id / 10::float8)
-- The result of a function that RETURNS record keeps its fields when another routine assigns or returns it.
create schema record_result_becomes_nulls
set search_path = record_result_becomes_nulls
create table fares (id integer, price integer)
insert into fares values (1, 4200)
create table quotes (id integer, price integer)
create function find_fare(fare_id integer) returns record language plpgsql as
  $$ declare fare record; begin select * into fare from fares where id = fare_id; return fare; end $$
create function find_default_fare() returns record language plpgsql as $$ begin return find_fare(1); end $$
select * from find_default_fare() as fare(id integer, price integer)
do $$ declare quote quotes%rowtype; begin quote := find_fare(1); insert into quotes values (quote.id, quote.price); end $$
select * from quotes
create function find_fare_by_sql() returns record language sql as 'select find_fare(1)'
create function find_pair() returns record language sql as 'select 2, 300'
create function list_fares() returns setof fares language plpgsql as $$ begin return next find_fare(1); return next find_pair(); end $$
select * from list_fares()
do $$ declare r record; quote quotes; begin r := find_fare_by_sql(); quote := r; insert into quotes values (r.id + 1, quote.price); end $$
create function replace_quote() returns trigger language plpgsql as $$ begin new := find_pair(); return new; end $$
create trigger replace_quote before insert on quotes for each row execute function replace_quote()
insert into quotes values (0, 0)
select * from quotes
-- A returned record with too few or too many fields must raise 42804, not be padded or truncated.
create schema record_shape_mismatch
set search_path = record_shape_mismatch
create function get_pair() returns record language plpgsql as 'begin return row(1, 2); end'
select * from get_pair() as r(a int, b int, c int)
create table pairs (a int, b int)
create function get_triple() returns pairs language plpgsql as 'begin return row(1, 2, 3); end'
select get_triple()
-- RETURN NEXT of a null row gives a row of nulls.
create schema return_next_null_row
set search_path = return_next_null_row
create table pairs (a int, b int)
create function list_pairs() returns setof pairs language plpgsql as 'declare pair pairs; begin return next pair; return next null; end'
select list_pairs()
-- ROW_COUNT counts all rows of EXECUTE ... INTO and of CREATE TABLE AS.
create schema row_count_diagnostic
set search_path = row_count_diagnostic
create table trips (id integer primary key)
insert into trips values (1), (2), (3)
create function count_rows(out executed_count integer, out copied_count integer) language plpgsql as $$
  declare first_id integer;
  begin
  execute 'select id from trips' into first_id;
  get diagnostics executed_count = row_count;
  create table archived_trips as select * from trips;
  get diagnostics copied_count = row_count;
  end $$
select * from count_rows()
-- A %ROWTYPE variable has the table's current columns, also when its own block has altered the table.
create schema rowtype_after_alter_table_in_block
set search_path = rowtype_after_alter_table_in_block
create table fares (id integer primary key, legacy_code integer, price integer, tax integer, total integer)
insert into fares values (1, 7, 4200, 800, null)
do $$
  declare fare fares%rowtype;
  begin
  alter table fares drop legacy_code;
  for fare in select * from fares loop
  update fares set total = fare.price where id = fare.id;
  end loop;
  end $$
select id, price, total from fares
create table rates (id integer primary key, amount integer, doubled numeric)
insert into rates values (1, 1999, null)
do $$
  declare rate rates%rowtype;
  begin
  alter table rates alter amount type numeric(10, 2) using amount / 100.0;
  for rate in select * from rates loop
  update rates set doubled = rate.amount * 2 where id = rate.id;
  end loop;
  end $$
select * from rates
create procedure add_currency() language plpgsql as $$ declare rate rates; other rates%rowtype; begin
  alter table rates add currency text default 'EUR'; select * into rate from rates; rate.id := 2; insert into rates select rate.*;
  other.id := 3; other.currency := 'CHF'; insert into rates values (other.*); end $$
call add_currency()
select * from rates
-- A foreign key action runs the child table's functions with the session's search_path.
create schema cascade_runs_without_search_path
set search_path = cascade_runs_without_search_path
create function remove_spaces(value text) returns text immutable language sql as $$ select replace(value, ' ', '') $$
create function normalize_code(value text) returns text immutable language sql as $$ select upper(remove_spaces(value)) $$
create table trips (id integer primary key)
create table tickets (code text primary key, trip_id integer references trips on delete cascade)
create index on tickets (normalize_code(code))
insert into trips values (1)
insert into tickets values ('ab 1', 1)
delete from trips where id = 1
select count(*) from tickets
create table lines (id integer primary key)
alter table trips add line_id integer references lines on delete cascade
insert into lines values (1)
insert into trips values (2, 1)
insert into tickets values ('cd 2', 2)
delete from lines
select count(*) from tickets
-- The expansion of * must not make a merged USING column ambiguous.
create schema view_star_with_using
set search_path = view_star_with_using
create table a (id int)
create table b (id int)
create view v (merged_id, other_id) as select * from a join b using (id), b other
create view w (merged_id, other_id) as select * from a full join b using (id), b other
create table c (id bigint)
insert into a values (1), (2)
insert into b values (2), (3)
insert into c values (2), (4)
create view x (merged_id, other_id) as select * from a full join b using (id) left join c using (id), b other
select * from v
select * from w
select * from x
create schema other
create table other.a (id int)
insert into other.a values (9)
create view y (first_id, second_id) as select * from view_star_with_using.a, other.a
select * from y
-- ON CONFLICT DO UPDATE refuses a row that a trigger or a WITH query of its statement has written.
create table stock (id int primary key, amount int)
insert into stock values (1, 0), (2, 0)
with changed as (update stock set amount = 5 where id = 1 returning id) insert into stock select id, 7 from changed on conflict (id) do update set amount = 7
create function touch_stock() returns trigger language plpgsql as $$ begin update stock set amount = amount + 1 where id = 1; return new; end $$
create trigger touch_stock before insert on stock for each row execute function touch_stock()
insert into stock values (1, 9) on conflict (id) do update set amount = stock.amount + 10
insert into stock values (1, 9) on conflict (id) do nothing
insert into stock values (2, 9) on conflict (id) do update set amount = stock.amount + 10
create or replace trigger touch_stock before insert on stock for each statement execute function touch_stock()
insert into stock values (1, 9) on conflict (id) do update set amount = stock.amount + 10
select * from stock
-- The date in the text of a time must be valid, and a date is no interval.
select time 'Jan 5 2024'
select time 'Jan 5 2024 10:00'
select time '2024-01-05 10:00'
select time '5 10:00'
select time '10:00 5'
select time '20240105 10:00'
select time '10:00 2024-01-05'
select time '2024-01-05 10:00 Europe/Berlin'
select time 'Jan 10:00'
select time '01.05.2024'
select time '1/5/2024'
select time '2024/01/05'
select time '05-01-2024'
select interval '2024-1-5'
select interval '2024-01-05 10:00'
select interval '1-2 -5'
select interval '1-2 3 4:05'
select interval '1-2'
select interval '1/2'
select interval '1 2'
-- A merged column has the value of the side that needs no cast.
select * from (select 1 as n) a join (select 1.00 as n) b using (n)
-- An unused column beside MATERIALIZED is not evaluated.
create table legs (trip int, stop int)
insert into legs values (1, 1), (1, 2)
select trip from (with c as materialized (select * from legs) select trip, (select stop from c) as unused from legs) s
select n + 1 from (select n, n + 1 as m from (with c as materialized (select * from legs)
  select (select count(*) from c) as n, (select stop from c) as unused from legs) s) r where m = 3
select m from (select n, n + 1 as m from (with c as materialized (select * from legs) select (select count(*) from c) as n) s) r
select to_json(s) from (with c as materialized (select * from legs) select (select max(stop) from c) as n) s
-- Column aliases do not rename the fields of a function's row type.
create function list_legs() returns setof legs language sql as 'select * from legs'
select to_json(u) from list_legs() u (x, y)
select to_json(u) from list_legs() with ordinality u (x, y)
select to_json(u) from jsonb_each('{"a": 1}') u (x, y)
select to_json(u) from jsonb_populate_record(null::legs, '{}') u (x, y)
select to_json(u) from unnest(array[row(1, 2)]) u (x int, y int)
create view leg_documents as select to_json(u) as document, platform from unnest(array(select legs from legs)) u, (select 7 as platform) p
alter table legs add platform int
select * from leg_documents
alter table legs rename stop to station
select * from leg_documents
select to_json(v) from leg_documents v (x, y)
-- A field selection sees the aliases.
select (v).document, (v.*).document from leg_documents v (platform, document)
select (u).* from list_legs() u (x, y)
select (l).trip from legs l (station, trip)
-- So does one in a view, in a standard body and in CREATE TABLE AS.
create table fares (cents int, label text, zones int[])
insert into fares values (250, 'short', '{1,2}')
create view swapped_fares as select (f).cents, (f.*).label, ((f)).z[2], (select (f).cents || '!') as marked from fares f (label, cents, z)
select * from swapped_fares
create view expanded_fares as select (f).*, row((f).*)::text as packed from fares f (label, cents)
select * from expanded_fares
create view grouped_fares as select (f).cents, count(*) from (values (1), (2)) n (i) left join fares f (label, cents) on i = 1 group by (f).cents order by (f).cents
select * from grouped_fares
create function get_fare_label() returns text return (select (f).cents from fares f (label, cents))
create function list_fare_cents(f int) returns int return (select (g).label + f from fares g (label, cents))
select get_fare_label(), list_fare_cents(1)
create table copied_fares as select (f).cents, (f).label from fares f (label, cents) with no data
select * from copied_fares
alter table fares rename cents to price
alter table fares add note text
select *, get_fare_label() from swapped_fares, expanded_fares
