-- New and replaced functions do not capture stored calls.
create table customers (id int primary key, card varchar(30) check (length(card) > 3), tag text default upper('x'::varchar))
create index on customers (lower(card))
insert into customers values (1, 'Ab-4111')
create view masked as select id, md5(card) from customers
create view counted as select count(card), max(card) from customers
create function md5(value varchar, unused int) returns text language sql as 'select null::text'
create or replace function md5(value varchar, unused int default 0) returns text language sql as 'select value::text'
create function lower(value varchar[]) returns text immutable language sql as $$select 'captured'$$
create or replace function lower(variadic value varchar[]) returns text immutable language sql as $$select 'captured'$$
create function upper(value varchar) returns text immutable language sql as $$select 'captured'$$
create function length(value varchar) returns int immutable language sql as 'select 0'
create function max(value varchar) returns text immutable language sql as $$select 'captured'$$
insert into customers values (2, 'Cd-4222')
select * from masked
select * from counted
select * from customers where pg_catalog.lower(card) = 'cd-4222'
alter function public.upper rename to capture_value
create view captured as select to_jsonb(s) from (select lower(card), capture_value(card) from customers) s
alter function public.lower rename to fold_case
alter function capture_value rename to replace_value
select * from captured
-- Nor do those of the schema that a table moves to.
create schema archive
create function archive.initcap(value varchar) returns text immutable language sql as $$select 'captured'$$
create table towns (name varchar(20), title text generated always as (initcap(name)) stored)
create unique index on towns (initcap(name))
insert into towns values ('ulm')
alter table towns set schema archive
insert into archive.towns values ('bonn')
insert into archive.towns values ('ULM')
select * from archive.towns
-- Sequences, row types and enum labels keep their identity.
create sequence numbers
create table tickets (first bigint default nextval(cast('numbers' as regclass)), second bigint default currval('numbers'))
alter sequence numbers rename to old_numbers
create sequence numbers start 100
insert into tickets default values returning *
create table points (x int, y int)
create view parsed as select p.y, to_jsonb(row(1, 2)::points) from jsonb_populate_record(null::points, '{"x": 3, "y": 4}') p
alter table points rename to old_points
create table points (y text, z text)
select * from parsed
create type level as enum ('low', 'high')
create function describe_level(value level default 'low') returns text language sql as 'select value::text'
create view described as select describe_level() as implied, describe_level('low') as given
alter type level rename value 'low' to 'least'
alter type level add value 'low'
select * from described
-- Added, dropped and renamed columns change no view.
create table lefts (id int, spare int, a text)
create table rights (id int, b text)
insert into lefts values (1, 0, 'a1'), (2, 0, 'a2')
insert into rights values (1, 'b1'), (3, 'b3')
create function list_lefts() returns setof lefts stable language sql as 'select * from public.lefts'
create view natural_pairs as select id, a, b from lefts natural join rights
create view using_pairs as select id, a, b from lefts full join rights using (id)
create view outer_names as select (select a from rights where id = 1), rights from lefts, (select 7 as rights) s
create view aliased as select third from lefts x(first, second, third)
create view numbered as select third, n from list_lefts() with ordinality x(first, second, third, n)
create view unaliased as select list_lefts.a from list_lefts()
create view selected_fields as select (l).a, (s.whole).id from lefts l, (select r as whole from rights r) s
create view documents as select to_jsonb(s) from (select a::varchar, id from lefts) s
create view shared as with w as (select a from lefts, rights) select w.a, v.a as other from w, w v
alter table rights add a text default 'added'
alter table lefts add rights int, drop spare
alter table lefts rename a to b
alter table rights rename id to key
alter function list_lefts rename to find_lefts
alter table lefts rename to firsts
create or replace function find_lefts() returns setof firsts stable language sql as 'select * from public.firsts'
select * from natural_pairs
select * from using_pairs
select * from outer_names
select * from aliased
select * from numbered
select * from unaliased
select * from selected_fields
select * from documents
select * from shared
create view inner_view as select 1 as one
create view outer_view as select (select b from inner_view) from rights
create or replace view inner_view as select 1 as one, 'inner' as b
select * from outer_view
create table fees (id int, amount int, note text)
insert into fees values (1, 5, 'n')
create function find_fee() returns fees stable language sql as 'select * from public.fees'
create view fee_amounts as select (find_fee()).amount
alter table fees drop amount
alter table fees alter amount type text
alter table fees drop id
alter table fees rename amount to total
select * from fee_amounts
-- Widening repeats the checks and index builds that depend on the width.
create table masks (id int primary key, bits int check (bits << 31 <= 0))
insert into masks values (1, 1)
alter table masks alter bits type bigint
alter table masks drop constraint masks_bits_check
create index on masks (id) where bits << 31 > 0
alter table masks alter bits type bigint
select id from masks where bits << 31 > 0
-- Removing the precision of a numeric primary key column keeps its values.
create schema numeric_primary_key_widened
set search_path = numeric_primary_key_widened
create table accounts (id numeric(10, 0) primary key, owner text)
insert into accounts values (1, 'Ada'), (2, 'Ben')
alter table accounts alter id type numeric
select id, owner from accounts order by owner
update accounts set owner = 'Bea' where id = 2
alter table accounts alter id type numeric(10, 0)
select id, owner from accounts order by owner
-- Renaming a column does not change the rows of a view.
create schema view_rebinds_after_rename
set search_path = view_rebinds_after_rename
create table customers (id integer primary key, status text)
create table orders (id integer primary key, customer_id integer, status text)
insert into customers values (1, 'active'), (2, 'open')
insert into orders values (1, 1, 'open'), (2, 2, 'closed')
create view summary as
  select c.id, c.status,
  (select o.status from orders o where o.customer_id = c.id order by o.id desc limit 1) as last_order_status,
  (select count(*) from orders where customer_id = c.id and status = 'open') as open_order_count
  from customers c
create table trips (trip_id integer primary key, route_id integer)
create table routes (route_id integer primary key, name text)
insert into trips values (1, 1), (2, 2)
insert into routes values (1, 'north'), (2, 'south')
create view trip_routes as select t.trip_id, t.route_id, r.route_id as listed_route_id, r.name from trips t natural join routes r
select * from summary order by id
select * from trip_routes order by 1, 3
alter table orders rename status to state
alter table routes rename route_id to id
select * from summary order by id
select * from trip_routes order by 1, 3
-- The columns of a view with (record).* are fixed when the view is created.
create schema view_columns_shift_after_add_column
set search_path = view_columns_shift_after_add_column
create table orders (id integer primary key, customer_id integer, total integer)
create table customers (id integer primary key, name text)
insert into customers values (1, 'Ada')
insert into orders values (10, 1, 500)
create function find_latest_order(for_customer integer) returns orders stable language sql as
  $$ select * from orders where customer_id = for_customer order by id desc limit 1 $$
create view latest_orders as select (find_latest_order(c.id)).*, c.name as customer_name from customers c
select total, customer_name from latest_orders
alter table orders add internal_note text default 'suspected fraud'
select total, customer_name from latest_orders
-- A view that uses a table's whole row depends on none of its columns: ADD COLUMN succeeds, and DROP COLUMN CASCADE keeps the view.
create schema whole_row_view_after_column_change
set search_path = whole_row_view_after_column_change
create table trips (id integer primary key, legacy_code integer)
insert into trips values (1, 7)
create view trip_documents as select id, to_jsonb(t) as document from trips t
alter table trips add name text
alter table trips drop legacy_code cascade
select * from trip_documents
-- Names in USING, defaults, generated columns and checks resolve through the session's search_path.
create schema definition_ignores_search_path
set search_path = definition_ignores_search_path
create schema case_utilities
set search_path = definition_ignores_search_path, case_utilities
create function case_utilities.upper(value varchar) returns text immutable language sql as $$ select pg_catalog.upper(replace(value, ' ', '')) $$
create function case_utilities.is_code(value text) returns boolean immutable language sql as $$ select length(value) < 9 $$
create type case_utilities.kind as enum ('hub', 'halt')
create table stations (code varchar(10), kind text, normalized_code text generated always as (upper(code)) stored)
insert into stations values ('be r', 'hub')
select upper(code), normalized_code from stations
alter table stations add check (is_code(code))
alter table stations alter kind type kind using kind::kind
drop schema case_utilities cascade
-- A cast of an enum to text depends on the labels.
create schema enum_text_index_after_rename
set search_path = enum_text_index_after_rename
create type state as enum ('open', 'closed')
create table tickets (id integer primary key, state state)
insert into tickets values (1, 'open'), (2, 'closed')
do $$ begin create index on tickets ((state::text)); exception when invalid_object_definition then null; end $$
alter type state rename value 'open' to 'active'
select 'active', count(*) from tickets where state::text = 'active'
delete from tickets where state::text = 'open'
select * from tickets order by id
-- Widening a column keeps an index on an expression of it correct.
create schema expression_index_after_widening
set search_path = expression_index_after_widening
create table devices (id integer primary key, address integer)
insert into devices values (1, -1062731519)
create unique index on devices (to_hex(address))
alter table devices alter address type bigint
select 'found', count(*) from devices where to_hex(address) = to_hex(-1062731519::bigint)
insert into devices values (2, -1062731519) on conflict do nothing
select * from devices order by id
-- USING reads the row as it was before the statement.
create schema alter_table_subcommand_order
set search_path = alter_table_subcommand_order
create table people (name text, surname text)
insert into people values ('Ada', 'King')
alter table people alter name type text using name || ' ' || surname, drop column surname
select * from people
create table sums (a text check (a <> b), b text)
insert into sums values ('1', '2')
alter table sums drop b, alter a type int using a::int + b::int, add b int
select * from sums
-- Whole rows, row types of output parameters, and column names with a schema.
set search_path = public
create table pairs (a int, b int, check (row(pairs.*) is not null), check (not pairs is null))
insert into pairs values (1, 2)
create function find_pair(out pair pairs) language sql as 'select p from pairs p'
create view second_values as select y from find_pair() f(x, y)
create view qualified as select public.pairs.b from public.pairs, (select 1) one
alter table pairs add c int
insert into pairs values (1, 2)
alter table pairs rename to couples
insert into couples values (1, 2)
alter table couples rename to pairs
alter table pairs drop a
alter table pairs rename b to d
select * from second_values
select * from qualified
-- A RETURN or BEGIN ATOMIC body keeps its meaning too.
create table logs (id int, line varchar(9))
create table outer_logs (line text)
insert into logs values (1, 'abc')
insert into outer_logs values ('outer')
create function reverse_code(code varchar) returns text immutable return reverse(code) || left($1, 1) || (current_date - current_date)::text
create function read_line(entry logs) returns text begin atomic insert into outer_logs select line from logs where id = entry.id;
  select max((select line from logs)) || count(*) from outer_logs; end
create function reverse(value varchar) returns text immutable return 'captured'
create function call_overload(code varchar) returns text return reverse(code)
alter table logs rename line to message
select reverse_code('xyz'), read_line(logs) from logs
set search_path = pg_catalog
select public.call_overload('xyz')
set search_path = public
create table jobs (id int primary key, x int, y int)
insert into jobs values (1, 10, 100), (2, 20, 200), (3, 30, 300)
create function change_jobs(id int, p int) returns bigint begin atomic delete from jobs where id = change_jobs.id;
  update jobs set (y, x) = (p, x + 1) where x = p;
  insert into jobs (id, x) values (3, 5) on conflict (id) do update set x = excluded.x + jobs.x;
  select count(*) from (select * from jobs) s where current_timestamp(0) is not null; end
alter table jobs rename id to job_id
alter table jobs rename x to old_x
alter table jobs add x int, add p int default 30
select change_jobs(1, 20)
select * from jobs
create function count_jobs() returns bigint return (select count(*) from jobs) + (with jobs as (select 1) select count(*) from jobs)
set search_path = pg_catalog
select public.count_jobs()
-- A quoted default keeps its value when its column gets another type.
create schema quoted_defaults
set search_path = quoted_defaults
create table fares (price numeric default '1.5', code char(5) default 'a ', rate real default '0.1', steps numeric[] default '{2.5}',
  starts_at timestamp default '2020-01-02 03:04', is_open boolean default 'y', seat_count integer default '007')
alter table fares alter price type bigint using price * 100, alter code type text, alter rate type float8, alter steps type integer[],
  alter starts_at type time, alter is_open type text, alter seat_count type text
insert into fares default values returning price, code || '|', rate::text, steps::text, starts_at::text, is_open, seat_count
create table offers (price numeric check (price > '0.5'), code char(3) check (code not in ('x ', 'y')),
  starts_at timestamp check (starts_at >= '2019-01-01 10:00'))
alter table offers alter price type bigint, alter code type text, alter starts_at type date
insert into offers (price) values (0)
insert into offers (code) values ('x')
insert into offers (starts_at) values ('2019-01-01')
insert into offers values (1, 'x ', '2019-01-02')
-- CASCADE drops a body whose call would otherwise go to an overload.
create function get_tax(amount integer) returns integer return 1
create function get_total() returns integer return get_tax(1)
create function get_tax(amount bigint) returns integer return 2
drop function get_tax(integer) cascade
select get_total()
-- ON CONFLICT still infers a partial index after a type change.
create table prices (id integer, valid_to timestamp)
create unique index on prices (id) where valid_to = 'infinity'
alter table prices alter valid_to type date
insert into prices values (1, 'infinity'), (1, 'infinity') on conflict (id) where valid_to = 'infinity' do nothing
-- TABLE in a body follows its table.
create function count_prices() returns bigint return (select count(*) as table from (table prices union table prices) p)
alter table prices rename to rates
alter table rates add note text
select count_prices()
create function get_label() returns integer return (select id table from rates)
select get_label()
