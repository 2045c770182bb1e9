ALTER TABLE vehicles ADD COLUMN state vehicle_state NOT NULL DEFAULT 'ready';

CREATE UNIQUE INDEX vehicles_by_code ON vehicles (lower(code));

CREATE VIEW ready_vehicles AS SELECT * FROM vehicles WHERE state = 'ready';

CREATE FUNCTION count_ready_vehicles() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT count(*) FROM depot.ready_vehicles);
END
$$;
