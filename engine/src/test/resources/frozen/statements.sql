UPDATE inventory SET sold = sold + get_step(), price = price * 1.075 WHERE id = 1 AND sold < 9 RETURNING sold

UPDATE inventory SET sold = sold + get_step() WHERE id = 3

SELECT sell(1, 10)

SELECT sell(2, 10)

SELECT sell(3, 11)

CALL summarize()

DO $$ BEGIN FOR i IN 1..get_step() LOOP UPDATE inventory SET price = price + i WHERE id = 3; END LOOP; END $$

INSERT INTO bookings VALUES (20 + get_step(), 2, 'b@rail.example')

INSERT INTO bookings VALUES (30, 3 + get_step())

INSERT INTO inventory VALUES (2, get_step()) ON CONFLICT (id) DO UPDATE SET sold = inventory.sold + excluded.sold

INSERT INTO inventory SELECT id + get_step(), 0 FROM inventory ON CONFLICT DO NOTHING

UPDATE inventory i SET price = b.id FROM bookings b WHERE b.id = 2 * get_step() AND b.inventory_id = i.id

WITH gone AS (DELETE FROM inventory WHERE id = 2 + get_step() RETURNING price) UPDATE probe SET result = (SELECT price FROM gone)

UPDATE probe SET result = concat(now(), clock_timestamp(), statement_timestamp(), random(), gen_random_uuid())
