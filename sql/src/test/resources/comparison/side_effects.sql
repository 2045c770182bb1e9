-- take() counts its calls in a table, and count_calls() returns and resets the count.
create table counter (call_count integer)
insert into counter values (0)
create function take() returns integer language plpgsql as $$
  declare n integer; begin update counter set call_count = call_count + 1 returning call_count into n; return n; end $$
create function count_calls() returns integer language plpgsql as $$
  declare n integer := (select call_count from counter); begin update counter set call_count = 0; return n; end $$
create table jobs (id integer primary key, kind integer, priority integer)
insert into jobs select i, i % 2, i * 10 from generate_series(1, 6) i
-- BETWEEN and IN evaluate their operand for each comparison.
select take() between 1 and 1, count_calls()
select take() between symmetric 5 and 0, count_calls()
select take() in (priority, kind, id) from jobs order by id
select count_calls()
select take() in (priority, 7, 8) from jobs order by id
select count_calls()
select id in (kind, take(), take()) from jobs order by id
select count_calls()
-- OFFSET computes the rows that it skips.
select take() from jobs order by priority desc limit 2 offset 2
select take() from jobs offset 10
select count_calls()
create table days (day date, n integer)
insert into days select '2020-01-01', take() from jobs offset 5 returning *
select count_calls()
-- A comparison is tested before a condition with side effects, but a cast is not.
select id from jobs where take() > 0 and priority = 30
select count_calls()
select id from jobs where take() > 0 and (priority < 20 or priority in (50, 60))
select count_calls()
create function is_number(t text) returns boolean language sql as $$ select t ~ '^\d+$' $$
select t from (values ('a'), ('7')) v (t) where is_number(t) and t::integer > 3
-- A set-returning call runs after the sort, and only for the rows within the limit.
create function run_job(job_id integer) returns setof integer language plpgsql as $$
  begin perform take(); if job_id < 6 then return next job_id; return next -job_id; end if; end $$
select run_job(id) from jobs order by priority desc limit 3
select count_calls()
select kind, run_job(max(id)) from jobs group by kind order by 1 desc limit 1
select count_calls()
-- DISTINCT computes all rows.
select count(*) from (select distinct take() from jobs limit 1) q
select count(*) from (select take() union select take() limit 1) q
select count_calls()
-- An aggregate sorts by the value of an equal argument.
select array_agg(take() % 4 order by take() % 4 desc) from jobs
select array_agg(distinct take() % 4 order by take() % 4) from jobs
select count_calls()
-- Each iteration of a recursion computes a joined subquery again, unlike a function or a WITH query.
with recursive r (n, v) as (select 1, 0 union all
  select n + 1, q.v from r, (select take() v from jobs order by priority limit 1) q where n < 4) select * from r
select count_calls() > 2
with recursive r (n, v) as (select 1, 0 union all
  select n + 1, q.v from r join (select id, take() v from jobs) q on q.id = n where n < 4) select * from r
select count_calls()
with recursive r (n, v) as (select 1, 0 union all select n + 1, q from r, take() q where n < 4) select * from r
with recursive q as (select take() v), r (n, v) as (select 1, 0 union all select n + 1, q.v from r, q where n < 4) select * from r
with recursive r (n) as (select 1 union all select n + 1 from r where n < 4) select * from r, (select take() from jobs limit 1) q
select count_calls()
-- RETURNING and ON CONFLICT run before the next row's values.
create sequence numbers
update jobs set kind = kind + 0 * nextval('numbers') returning id, currval('numbers')
insert into days (n) select nextval('numbers') from jobs returning n, currval('numbers')
create table tickets (id integer primary key, n bigint)
insert into tickets values (2, 0)
insert into tickets select id, nextval('numbers') from jobs order by id on conflict (id) do update set n = nextval('numbers')
select * from tickets order by id
-- MATERIALIZED computes all columns, and keeps outer conditions out.
with q as materialized (select id, 1 / kind from jobs) select id from q
create table attributes (job_id integer primary key, content text)
insert into attributes values (1, '5'), (2, 'text')
with q as materialized (select content from attributes join jobs on id = job_id where kind + 0 = 1)
  select * from q where content::integer = 5
-- A routine computes only the rows that it fetches.
create function take_first() returns integer language sql as 'select take() from jobs'
select take_first(), count_calls()
do $$ declare n integer; begin select take() into n from jobs limit 4; end $$
select count_calls()
create function loop_until(last_value integer) returns integer language plpgsql as $$
  declare n integer;
  begin for n in select take() from generate_series(1, 100) loop exit when n = last_value; end loop; return count_calls(); end $$
select loop_until(1), loop_until(10), loop_until(11), loop_until(0)
create function loop_dynamically() returns integer language plpgsql as $$
  declare n integer; begin for n in execute 'select take() from generate_series(1, 100)' loop return n; end loop; end $$
select loop_dynamically(), count_calls()
create function fetch_jobs() returns setof text language plpgsql as $$
  declare
    min_id integer := 1;
    first_jobs cursor for select id, priority, take() from jobs where id >= min_id order by id;
    second_jobs cursor for select id, priority, take() from jobs order by id desc;
    job record;
  begin
    open first_jobs;
    min_id := 5;
    update jobs set priority = priority + 1;
    open second_jobs;
    return next count_calls();
    fetch first_jobs into job; return next job::text;
    begin
      delete from jobs where id < 4;
      insert into jobs values (7, 0, 0);
      fetch first_jobs into job; return next job::text;
      fetch second_jobs into job; return next job::text;
      raise division_by_zero;
    exception when division_by_zero then null;
    end;
    move first_jobs;
    fetch first_jobs into job; return next job::text;
    close first_jobs;
    update jobs set priority = priority - 1;
    loop
      fetch second_jobs into job; return next job::text;
      exit when not found;
    end loop;
    for job in first_jobs loop return next job::text; return next take(); end loop;
  end $$
select * from fetch_jobs()
select count_calls()
create function fetch_after_error() returns integer language plpgsql as $$
  declare quotients cursor for select take() / (id - 1) from jobs order by id; n integer;
  begin
    open quotients;
    begin fetch quotients into n; exception when division_by_zero then null; end;
    fetch quotients into n;
    return n;
  end $$
select fetch_after_error()
create function run_under_cursor(command text) returns integer language plpgsql as $$
  declare ids cursor for select id + 0 * take() from jobs order by id; n integer;
  begin open ids; fetch ids into n; execute command; fetch ids into n; close ids; return n; end $$
select run_under_cursor('truncate days'), run_under_cursor('create table other_jobs (id integer)')
select run_under_cursor('truncate jobs')
select count(*), count_calls() from jobs
-- RETURN QUERY does not round.
create function list_prices() returns table (id integer, price integer) language plpgsql as $$ begin return query select 1, 1.5; end $$
select * from list_prices()
create function list_days() returns setof date language plpgsql as $$ begin return query select timestamp '2020-01-01 10:00'; end $$
select * from list_days()
-- A call that fits two routines through a default is ambiguous, but a stored call keeps its routine.
create function get_fare(a integer) returns integer language sql as 'select 1'
create view fares as select get_fare(1)
create function get_stored_fare() returns integer return get_fare(1)
create function get_fare(a integer, b integer default 0) returns integer language sql as 'select 2'
select get_fare(1)
select get_fare(a => 1)
select get_fare(1, 2), get_stored_fare(), * from fares
-- Triggers and foreign keys run in the order of their names.
create table orders (id integer primary key)
create table lines (order_id integer references orders on delete cascade on update cascade)
create table audit (trigger_name text, order_id integer, line_count bigint)
create function count_lines() returns trigger language plpgsql as $$
  begin insert into audit select tg_name, old.id, count(*) from lines where order_id <= old.id; return null; end $$
create trigger "Audit" after delete or update on orders for each row execute function count_lines()
create trigger audit after delete or update on orders for each row execute function count_lines()
create function add_order() returns trigger language plpgsql as $$
  begin insert into orders values (new.order_id) on conflict do nothing; return null; end $$
create trigger "1_add_order" after insert on lines for each row execute function add_order()
insert into lines values (1), (1), (2)
insert into orders values (3)
insert into lines values (3)
update orders set id = id + 10
delete from orders
select * from audit order by 1, 2
-- USING takes the side that needs no cast.
select k::text from (values (1.0::numeric(5, 1))) a (k) join (values (1.000)) b (k) using (k)
select k::text from (values (1)) a (k) join (values (1::numeric(5, 2))) b (k) using (k)
select k::text from (values ('1 day'::interval(2))) a (k) join (values ('24 hours'::interval)) b (k) using (k)
-- Floats.
select avg(x)::text, sum(x)::text from (values ('-0'::float8)) v (x)
-- A BEFORE trigger's condition would see a generated column as null.
create table squares (side integer, area integer generated always as (side * side) stored)
create trigger large before insert on squares for each row when (new.area > 9) execute function add_order()
create trigger large before update on squares for each row when (new.* is distinct from old.*) execute function add_order()
create trigger large before update on squares for each row when (old.area > 9 and new.side > 1) execute function add_order()
-- A body that uses its target as a qualifier survives the target's renaming.
create table stock (id integer primary key, amount integer)
create function restock(item_id integer) returns integer begin atomic
  insert into stock values (item_id, 1) on conflict (id) do update set amount = stock.amount + 1;
  delete from stock where stock.amount < 0;
  update stock set amount = stock.amount * 2 where stock.id = item_id returning stock.amount; end
alter table stock rename to inventory
select restock(1), restock(1)
alter table inventory rename to supplies
alter table supplies rename amount to quantity
select restock(1)
-- Neither EXISTS nor the nullable side of a join in a recursion repeats a side effect.
select exists (select distinct take() from jobs), count_calls()
with recursive r (n, v) as (select 1, 0 union all select n + 1, q.v from r left join (select take() v) q on true where n < 4) select * from r
select id from jobs where take() > 0 and priority + 0.5 > 60
select count_calls()
-- An outer condition is tested before the side effects of a subquery.
select id from (select * from jobs where take() > 0) q where id % 3 = 0 and priority::text = '30'
select count_calls()
select kind from jobs group by kind having take() > 0 and sum(priority) > 100
select count_calls()
select * from (select id, run_job(id) result from jobs) q where id = 2 and result > 0
select count_calls()
select * from (with c as materialized (select 1 a) select id, take(), (select a from c) from jobs) q where id = 2
select count_calls()
select * from (select id, run_job(id) from (select id from jobs order by id limit 2) first_jobs) q where id = 3
-- A division stays behind its guard.
create function is_nonzero(n integer) returns boolean language sql as 'select n <> 0'
select id from jobs where is_nonzero(kind) and priority / kind > 10 and priority % kind = 0 order by id
select id from jobs where is_nonzero(kind) and (2 - kind) * 2000000000 > 0 order by id
select count(*) from (values ('1'::jsonb), ('{"a": 1}')) v (d) where take() > 0 and jsonb_typeof(d) = 'object' and d - 'a' = '{}'
