-- The subquery of a multiple-column assignment runs once for each row, not once for each column.
create schema multiple_column_assignment_repeats_subquery
set search_path = multiple_column_assignment_repeats_subquery
create table seats (coach integer, seat integer, booking_id integer, primary key (coach, seat))
insert into seats values (1, 11, null), (2, 22, null), (3, 33, null)
create table bookings (id integer primary key, coach integer, seat integer)
insert into bookings values (7, null, null)
create function reserve_seat(for_booking integer, out reserved_coach integer, out reserved_seat integer) language sql as $$
  update seats set booking_id = for_booking
  where (coach, seat) = (select coach, seat from seats where booking_id is null order by coach, seat limit 1)
  returning coach, seat $$
update bookings set (coach, seat) = (select reserved_coach, reserved_seat from reserve_seat(bookings.id)) where id = 7
select * from bookings
select * from seats order by coach
update bookings set (seat, coach) = (select reserved_seat, reserved_coach from reserve_seat(bookings.id)) returning *
create sequence numbers
insert into bookings values (8), (9)
update bookings set (seat, coach) = (select nextval('numbers') + 0 * id, currval('numbers')) returning seat = coach
insert into bookings values (8), (9) on conflict (id) do update set (seat, coach) = (select nextval('numbers'), excluded.id) returning *
update bookings set (seat, coach) = (select nextval('numbers'), 1 where id = 8) returning *
-- An uncorrelated function in FROM runs once, also inside a correlated subquery or a full join.
create schema volatile_function_in_from_runs_twice
set search_path = volatile_function_in_from_runs_twice
create table queue (job_id integer primary key)
insert into queue select generate_series(1, 12)
create table jobs (id integer primary key, state text default 'waiting')
insert into jobs select generate_series(1, 12)
create function dequeue_jobs(job_count integer) returns setof integer language sql as $$
  delete from queue where job_id in (select job_id from queue order by job_id limit job_count) returning job_id $$
update jobs set state = 'running' where exists (select from dequeue_jobs(3) as taken where taken = jobs.id)
select 'running', array_agg(id order by id) from jobs where state = 'running'
select 'queued', array_agg(job_id order by job_id) from queue
select count(taken) from jobs full join dequeue_jobs(2) as taken on taken = jobs.id
select 'queued', array_agg(job_id order by job_id) from queue
select 'taken', array_agg(id order by id) from jobs where (select count(*) from dequeue_jobs(2) as taken where taken = jobs.id) > 0
select 'queued', array_agg(job_id order by job_id) from queue
create sequence calls
create function count_call(out a int, out b int) returns setof record language plpgsql as
  $$ begin perform nextval('calls'); return query values (1, 2), (3, 4); end $$
select count(*), currval('calls') from jobs where exists (select from count_call() where a = id)
select count(*), currval('calls') from jobs where not exists (select from count_call() where a > id)
select sum((select max(a) + id from count_call())), currval('calls') from jobs
select count(*), currval('calls') from jobs left join count_call() on a = id
select count(*), currval('calls') from count_call() full join jobs on a = id
select count(*), currval('calls') from jobs, lateral (select a + id from count_call()) s
select count(distinct n) from jobs left join nextval('calls') n on id > 0
select count(distinct (select n + 0 * id from nextval('calls') n)) from jobs
with recursive r (i, n) as (select 1, 0::bigint union all select i + 1, c from r, nextval('calls') c where i < 4) select count(distinct n) from r
select count(*), currval('calls') from (select id, nextval('calls') from jobs) s full join jobs j on j.id = s.id + 6
-- A subquery in FROM that numbers its rows at random gives each number once, also when it is joined.
create schema random_window_recomputed_in_join
set search_path = random_window_recomputed_in_join
create table passengers (id integer primary key, trip_id integer, seat integer)
create index on passengers (trip_id)
insert into passengers select id, id % 4 from generate_series(1, 200) as id
update passengers set seat = drawn.seat
  from (select id, trip_id, row_number() over (partition by trip_id order by random()) as seat from passengers) as drawn
  where drawn.trip_id = passengers.trip_id and drawn.id = passengers.id and passengers.trip_id = 3
select count(*) as passenger_count, count(distinct seat) as seat_count from passengers where trip_id = 3
select count(*) from passengers p where exists (select from (select id from passengers order by random() limit 100) s where s.id = p.id)
select count(*) from passengers p join (select trip_id, (array_agg(id order by random()))[1] as id from passengers group by trip_id having count(*) > 1) s
  using (trip_id, id) where p.trip_id = 2
select count(distinct s.draw) from passengers p join (select id, random() as draw from passengers) s on s.id = p.trip_id
select count(distinct s.draw) from passengers p left join (select id, random() as draw from passengers union all select 0, 2) s on s.id = p.trip_id
-- A volatile key of GROUP BY, ORDER BY or PARTITION BY has one value for each row.
create schema volatile_key_evaluated_twice
set search_path = volatile_key_evaluated_twice
create table draws (bucket integer, row_count integer)
insert into draws select floor(random() * 20), count(*) from generate_series(1, 2000) group by floor(random() * 20)
select 'buckets', count(distinct bucket) from draws
select 'sorted', bool_and(score >= previous_score) from (
  select score, lag(score) over () as previous_score from (select random() * 10 as score from generate_series(1, 100) order by random() * 10) as sorted) as pairs
select 'partitions', count(*) from (select row_number() over (partition by floor(random() * 3)) as position from generate_series(1, 1000)) as numbered where position = 1
select floor(random() * 3) + 1, floor(random() * 3) from generate_series(1, 500) group by floor(random() * 3) having floor(random() * 3) < 2
select floor(random() * 3) + 1 from generate_series(1, 500) group by floor(random() * 3)
select floor(random() * 3), floor(random() * 3) * 2 from generate_series(1, 500) group by 1
select distinct floor(random() * 3), dense_rank() over (order by floor(random() * 3)) from generate_series(1, 500)
select count(distinct first) from (select min(i) over (partition by floor(random() * 3)) as first from generate_series(1, 500) i) s
select count(distinct position) from (select rank() over (order by count(*) + random()) as position from generate_series(1, 50) i group by i % 7) s
-- A condition on a view's plain column selects the rows before the view's volatile function runs.
create schema volatile_view_column_runs_for_all_rows
set search_path = volatile_view_column_runs_for_all_rows
create table bookings (id integer primary key, is_printed boolean default false)
insert into bookings select generate_series(1, 100)
create function print_ticket(booking_id integer) returns text language sql as
  $$ update bookings set is_printed = true where id = booking_id returning 'T-' || id $$
create view printable_tickets as select id, print_ticket(id) as barcode from bookings
select * from printable_tickets where id = 5
select 'printed', count(*) from bookings where is_printed
select * from printable_tickets where id in (6, 7) and barcode <> 'T-6'
select (select barcode from printable_tickets where id = i) from generate_series(8, 9) i
select * from (select id + 1 as next_id, print_ticket(id) from bookings) s where next_id = 11
select array_agg(id order by id) from bookings where is_printed
-- INSERT ... SELECT evaluates the select list from left to right, whatever the order of the table's columns.
create schema insert_select_evaluation_order
set search_path = insert_select_evaluation_order
create sequence ticket_numbers
create table passengers (name text primary key)
insert into passengers values ('Ada'), ('Ben')
create table tickets (barcode text, number bigint primary key, name text)
insert into tickets values ('T-1', nextval('ticket_numbers'), 'Zoe')
insert into tickets (number, barcode, name) select nextval('ticket_numbers'), 'T-' || currval('ticket_numbers'), name from passengers order by name
select number, barcode, name from tickets order by number
create table stamps (first bigint default nextval('ticket_numbers'), second bigint, third bigint)
insert into stamps (third, second) select nextval('ticket_numbers'), nextval('ticket_numbers') from generate_series(1, 2) returning *
insert into stamps (second) select nextval('ticket_numbers') returning *
insert into stamps (third, second) values (nextval('ticket_numbers'), nextval('ticket_numbers')) returning *
insert into stamps (third, second) values (nextval('ticket_numbers'), nextval('ticket_numbers')), (1, 2) returning *
-- DISTINCT reads all rows of a deleting WITH query before the first is inserted again.
create schema distinct_over_deleting_with_query
set search_path = distinct_over_deleting_with_query
create table subscribers (email text primary key)
insert into subscribers values ('Ada@example.com'), ('ada@example.com'), ('ben@example.com')
with removed as (delete from subscribers returning email)
  insert into subscribers select distinct lower(email) from removed on conflict do nothing
select * from subscribers order by email
insert into subscribers values ('Ben@example.com')
with removed as (delete from subscribers returning email)
  insert into subscribers select lower(email) from removed union select 'cleo@example.com' returning *
-- Separate keys and separate runs of a correlated subquery have their own values.
select count(*) from (select floor(random() * 3) a, floor(random() * 3) b from generate_series(1, 1000) group by a, b) s
create table players (id int primary key, team int)
insert into players select id, id % 2 from generate_series(1, 100) id
select count(distinct (select u.id from (select *, random() r from players) u where u.team = p.team order by r limit 1)) > 10 from players p
-- A volatile filter of a correlated subquery runs once for each row, also for the first outer row.
create sequence filter_calls
select (select 1 where nextval('filter_calls') + id > 0) from players where id <= 3
select currval('filter_calls')
select id, (select count(*) from players b where b.team = a.team and nextval('filter_calls') > 0) from players a where id <= 3 order by id
select currval('filter_calls')
