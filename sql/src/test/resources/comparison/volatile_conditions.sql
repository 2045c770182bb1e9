-- take() counts its calls in a table, and count_calls() returns and resets the count.
create table counter (call_count integer)
insert into counter values (0)
create function take(id integer) returns integer language plpgsql as $$
  declare n integer; begin update counter set call_count = call_count + 1 returning call_count into n; return n; end $$
create function count_calls() returns integer language plpgsql as $$
  declare n integer := (select call_count from counter); begin update counter set call_count = 0; return n; end $$
create table orders (id integer primary key, rate float8)
create table lines (id integer primary key, order_id integer, quantity integer)
create index on lines (order_id)
create table shipments (id integer primary key, rate float8) partition by hash (id)
create table even_shipments partition of shipments for values with (modulus 2, remainder 0)
create table odd_shipments partition of shipments for values with (modulus 2, remainder 1)
insert into orders select i, 0.5 from generate_series(1, 40) i
insert into shipments table orders
insert into lines select i, i % 40 + 1, 0 from generate_series(0, 399) i
analyze
-- A sampled row joins all of its ten lines, or none.
create view sample as select * from orders where random() < 0.5
select distinct count(*) from sample o join lines l on l.order_id = o.id group by o.id
select distinct count(*) from lines l left join sample o on l.order_id = o.id group by l.order_id, o.id
select distinct count(*) from (select * from shipments where random() < 0.5) s join lines l on l.order_id = s.id group by s.id
select distinct count(*) from orders o join lines l on l.order_id = o.id where random() < o.rate group by o.id
select distinct count(*) from orders o join shipments s on s.id = o.id and random() < 0.5 join lines l on l.order_id = o.id group by o.id
select distinct count(*) from lines l where exists (select from sample o where o.id = l.order_id) group by order_id
select distinct count(*) from lines where order_id in (select o.id from sample o) group by order_id
select distinct count(*) from (select i from generate_series(1, 40) i where random() < 0.5) s join lines l on l.order_id = s.i group by s.i
select distinct count(*) from (select order_id from lines group by 1 having random() < 0.5) s join lines l using (order_id) group by order_id
select distinct count(*) from (select o.id from orders o left join shipments s on s.id = o.id * 2 where random() < 0.5) s
  join lines l on l.order_id = s.id group by s.id
select distinct count(*) from (select * from orders where gen_random_uuid() < '80000000-0000-0000-0000-000000000000') o
  join lines l on l.order_id = o.id group by o.id
with updated as (update lines set quantity = 1 from sample o where o.id = order_id returning 1) select count(*) % 10 from updated
select distinct count(*) from lines group by order_id, quantity
-- Rows, references and runs of a subquery have separate random values.
select count(*) between 1 and 39 from sample
select count(*) between 1 and 39 from sample a left join sample b using (id) where b.id is null
select count(distinct line_count) > 1 from (select count(*) line_count from orders o join lines l on l.order_id = o.id where random() < 0.5 group by o.id) s
select count(distinct (select sum(s.id) + 0 * o.id from sample s)) > 1 from orders o
select count(distinct total) > 1 from orders o, lateral (select sum(s.id) total from sample s where s.id <> -o.id) x
select count(distinct line_count) > 1 from (
  select count(*) line_count from lines l left join orders o on o.id = -l.id where random() < coalesce(o.rate, 0.5) group by l.order_id) s
-- A condition with side effects runs once for each row of the table that it reads.
select count(*), count_calls() from orders o join lines l on l.order_id = o.id where take(o.id) > 0
select count(*), count_calls() from orders o join lines l on l.order_id = o.id and take(o.id) > 0
select count(*), count_calls() from orders o left join lines l on l.order_id = o.id where take(o.id) > 0
select count(*), count_calls() from orders o join lines l on l.order_id = o.id where take(o.id) > 0 and o.id = 3
select count(*), count_calls() from orders o join lines l on l.order_id = o.id where take(o.id) > 0 and l.id = 3
select count(*), count_calls() from orders o join lines l on l.order_id = o.id where take(0) > 0
select count(*), count_calls() from orders o join lines l on l.order_id = o.id where take(o.id + l.id) > 0
select count(*), count_calls() from (select * from orders where take(0) > 0) o join lines l on l.order_id = o.id
select (select count(*) from orders o join lines l on l.order_id = o.id where o.id = 1 and take(o.id + i) > 0) from generate_series(1, 3) i
select count_calls()
update lines set quantity = 2 from orders o where order_id = o.id and take(o.id) % 2 = 0
select distinct count(*), count_calls() >= 0 from lines group by order_id, quantity
delete from lines using orders o where order_id = o.id and take(o.id) < 0
select count_calls()
-- Equal window calls with a volatile argument have separate values, unless one is a sort key.
select bool_or(a <> b) from (select sum(random()) over () a, sum(random()) over () b from orders) s
select bool_and(total >= previous_total) from (select total, lag(total) over () previous_total from (
  select sum(random()) over (partition by id) total from orders order by sum(random()) over (partition by id)) sorted) pairs
