SELECT concat(i.id, b.id) FROM inventory i LEFT JOIN bookings b ON b.inventory_id = i.id ORDER BY 1

SELECT concat(i.id, b.id) FROM inventory i FULL JOIN bookings b ON b.id = i.sold ORDER BY 1

SELECT concat(class, count(*), sum(price), avg(sold) FILTER (WHERE id > 1)) FROM inventory GROUP BY class HAVING count(*) > 0

SELECT DISTINCT sold FROM inventory ORDER BY 1 DESC LIMIT 2 OFFSET 1

SELECT DISTINCT ON (class) id FROM inventory ORDER BY class, price NULLS FIRST

SELECT id FROM inventory WHERE class = 'second' AND sold < 9 LIMIT 1

SELECT id FROM inventory i WHERE NOT EXISTS (SELECT FROM bookings WHERE inventory_id = i.id)

SELECT id NOT IN (SELECT price FROM inventory) FROM bookings

SELECT id FROM inventory WHERE id = ANY ('{1,3}') OR sold BETWEEN 5 AND 7

SELECT id FROM inventory UNION SELECT id FROM bookings EXCEPT SELECT 2 ORDER BY 1

WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 5) SELECT i FROM n

SELECT concat(v, n) FROM inventory, LATERAL unnest(ARRAY[id, sold]) WITH ORDINALITY u(v, n)

SELECT concat(coalesce(price, 0), nullif(sold, 0), greatest(id, sold), price IS DISTINCT FROM 7, (id, sold) < (2, 9)) FROM inventory

SELECT array_agg(DISTINCT sold ORDER BY sold DESC) FROM inventory

SELECT concat((ARRAY[1, 2, 3])[2], (ARRAY[1, 2, 3])[2:], 'abc'::char(5), 1.005::numeric(4, 2))

SELECT upper('Nguyễn Žluť Σίσυφος Пётр ß') || lower('İ Ä Σ Я')

SELECT timestamptz '2027-03-28 01:30+00' AT TIME ZONE 'Europe/Berlin'
