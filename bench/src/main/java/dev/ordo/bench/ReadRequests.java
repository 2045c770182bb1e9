package dev.ordo.bench;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;

/** Creates the workload's reads, which check their own answers. */
final class ReadRequests {
    private static final int SEAT_MAP_SIZE = 50;
    /** One read in this many is followed by a read of the client's latest commit. */
    private static final int OWN_COMMIT_SAMPLE_INTERVAL = 200;

    /** Each parameter is an Integer or a Long. */
    record Query(String sql, List<Number> parameters, IntConsumer rowCountCheck) {}

    private final Run run;
    private final SiteClient client;

    ReadRequests(Run run, SiteClient client) {
        this.run = run;
        this.client = client;
    }

    Request createRequest(RequestType type) {
        return new Request(type, true, connection -> execute(type, connection), _ -> {}, () -> {});
    }

    /** Returns the queries of one read. Each is a transaction of its own. */
    List<Query> drawQueries(RequestType type) {
        long rowId = ThreadLocalRandom.current().nextInt(OWN_COMMIT_SAMPLE_INTERVAL) == 0
                ? client.acknowledgedRowId.get()
                : 0;
        return rowId == 0 ? List.of(drawQuery(type)) : List.of(drawQuery(type), createOwnCommitQuery(rowId));
    }

    private boolean execute(RequestType type, ClientConnection connection) throws SQLException {
        for (Query query : drawQueries(type)) {
            query.rowCountCheck()
                    .accept(countRows(
                            connection.query(query.sql(), query.parameters().toArray())));
        }
        return true;
    }

    private Query drawQuery(RequestType type) {
        return switch (type) {
            case GET_SEAT -> {
                var seat = run.getKeys().drawSeatToRead();
                yield new Query(
                        "SELECT trip_id, seat_no, booking_id, held_by, held_until_ms, hold_count FROM seats WHERE trip_id = ? AND seat_no = ?",
                        List.of(seat.tripId(), seat.seatNo()),
                        expectRowCount(type, 1));
            }
            case GET_AVAILABILITY ->
                new Query(
                        "SELECT capacity - sold FROM seat_inventory WHERE inventory_id = ?",
                        List.of(run.getKeys().drawInventoryId()),
                        expectRowCount(type, 1));
            case LIST_BOOKINGS ->
                new Query(
                        "SELECT booking_id, trip_id, seat_no, price_cents, details, created_at FROM bookings WHERE customer_id = ?",
                        List.of(run.getKeys().drawPreloadedCustomerId()),
                        _ -> {});
            case GET_SEAT_MAP -> {
                int firstSeatNo = KeyChooser.drawBetween(1, DataSet.SEATS_PER_TRIP - SEAT_MAP_SIZE + 1);
                yield new Query(
                        "SELECT seat_no, booking_id, held_until_ms FROM seats WHERE trip_id = ? AND seat_no BETWEEN ? AND ? ORDER BY seat_no",
                        List.of(run.getKeys().drawTripId(), firstSeatNo, firstSeatNo + SEAT_MAP_SIZE - 1),
                        expectRowCount(type, SEAT_MAP_SIZE));
            }
            default -> throw new IllegalArgumentException("not a read: type=" + type);
        };
    }

    private Query createOwnCommitQuery(long rowId) {
        return new Query(run.settings.workload().getOwnCommitQuery(), List.of(rowId), rowCount -> {
            if (rowCount != 1) {
                run.recordAnomaly("a read missed the client's own acknowledged commit");
            }
        });
    }

    private IntConsumer expectRowCount(RequestType type, int expectedRowCount) {
        return rowCount -> run.checkRowCount(type.getLabel(), rowCount, expectedRowCount);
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
