package dev.ordo.bench;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;

/** Creates the workload's reads, which check their own answers. */
final class ReadRequests {
    private static final String SEAT_COLUMNS =
            "SELECT trip_id, seat_no, booking_id, held_by, held_until_ms, hold_count FROM seats";
    private static final int SEAT_MAP_SIZE = 50;
    /** One read in this many is followed by a read of the client's latest commit. */
    private static final int OWN_COMMIT_SAMPLE_INTERVAL = 200;

    private final Run run;
    private final SiteClient client;

    ReadRequests(Run run, SiteClient client) {
        this.run = run;
        this.client = client;
    }

    Request createRequest(RequestType type) {
        return new Request(type, true, connection -> execute(type, connection), _ -> {}, () -> {});
    }

    private boolean execute(RequestType type, ClientConnection connection) throws SQLException {
        switch (type) {
            case GET_SEAT -> {
                var seat = run.getKeys().drawSeatToRead();
                checkRowCount(
                        type,
                        1,
                        connection.query(
                                SEAT_COLUMNS + " WHERE trip_id = ? AND seat_no = ?", seat.tripId(), seat.seatNo()));
            }
            case GET_AVAILABILITY ->
                checkRowCount(
                        type,
                        1,
                        connection.query(
                                "SELECT capacity - sold FROM seat_inventory WHERE inventory_id = ?",
                                run.getKeys().drawInventoryId()));
            case LIST_BOOKINGS ->
                countRows(connection.query(
                        "SELECT booking_id, trip_id, seat_no, price_cents, details, created_at FROM bookings WHERE customer_id = ?",
                        run.getKeys().drawPreloadedCustomerId()));
            case GET_SEAT_MAP -> {
                int firstSeatNo = KeyChooser.drawBetween(1, DataSet.SEATS_PER_TRIP - SEAT_MAP_SIZE + 1);
                checkRowCount(
                        type,
                        SEAT_MAP_SIZE,
                        connection.query(
                                "SELECT seat_no, booking_id, held_until_ms FROM seats WHERE trip_id = ? AND seat_no BETWEEN ? AND ? ORDER BY seat_no",
                                run.getKeys().drawTripId(),
                                firstSeatNo,
                                firstSeatNo + SEAT_MAP_SIZE - 1));
            }
            default -> throw new IllegalArgumentException("not a read: type=" + type);
        }
        if (ThreadLocalRandom.current().nextInt(OWN_COMMIT_SAMPLE_INTERVAL) == 0) {
            checkOwnCommit(connection);
        }
        return true;
    }

    private void checkOwnCommit(ClientConnection connection) throws SQLException {
        long rowId = client.acknowledgedRowId.get();
        if (rowId != 0 && countRows(connection.query(run.settings.workload().getOwnCommitQuery(), rowId)) != 1) {
            run.recordAnomaly("a read missed the client's own acknowledged commit");
        }
    }

    private void checkRowCount(RequestType type, int expectedRowCount, ResultSet rows) throws SQLException {
        run.checkRowCount(type.getLabel(), countRows(rows), expectedRowCount);
    }

    private static int countRows(ResultSet rows) throws SQLException {
        try (rows) {
            int rowCount = 0;
            while (rows.next()) {
                rowCount++;
            }
            return rowCount;
        }
    }
}
