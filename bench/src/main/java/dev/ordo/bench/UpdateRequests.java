package dev.ordo.bench;

import dev.ordo.bench.KeyChooser.Seat;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates the updates of one connection. */
final class UpdateRequests {
    private static final int HOLD_MILLIS = 500;

    private record InventoryBooking(long bookingId, int inventoryId) {}

    private final Run run;
    private final SiteClient client;
    /** The booking that this connection's next rebook moves; null until it has sold one, or after a failed move. */
    private @Nullable InventoryBooking movableBooking;

    UpdateRequests(Run run, SiteClient client) {
        this.run = run;
        this.client = client;
    }

    Request createRequest(RequestType type) {
        return switch (type) {
            case SELL_SEAT -> createSeatSale();
            case SELL_INVENTORY -> createInventorySale();
            case HOLD_SEAT -> createHold();
            case MOVE_VEHICLE -> createVehicleMove();
            case REBOOK -> movableBooking == null ? createInventorySale() : createRebook(movableBooking);
            case SELL_FIRST_FREE -> createFirstFreeSale();
            default -> throw new IllegalArgumentException("not an update: type=" + type);
        };
    }

    private Request createFirstFreeSale() {
        long bookingId = client.allocateIds(1);
        int tripId = run.getKeys().dataSet.tripCount() + run.settings.train();
        return createSale(RequestType.SELL_FIRST_FREE, bookingId, 1, () -> {}, connection -> {
            try (var row = connection.query(
                    "SELECT seat_no FROM seats WHERE trip_id = ? AND booking_id IS NULL ORDER BY seat_no LIMIT 1 FOR UPDATE SKIP LOCKED",
                    tripId)) {
                if (!row.next()) {
                    run.acknowledged.addSoldOutTrip(tripId);
                    return false;
                }
                return sellSeat(connection, new Seat(tripId, row.getInt(1)), bookingId);
            }
        });
    }

    private Request createSeatSale() {
        // The seats are distinct, because a transaction that met its own sale would report a free seat as sold.
        var seats = new LinkedHashSet<Seat>();
        for (int index = 0; index < run.settings.variation().seatsPerSale(); index++) {
            seats.add(chooseSeatToSell());
        }
        long firstBookingId = client.allocateIds(seats.size());
        return createSale(RequestType.SELL_SEAT, firstBookingId, seats.size(), () -> {}, connection -> {
            long bookingId = firstBookingId;
            for (Seat seat : seats) {
                if (!sellSeat(connection, seat, bookingId++)) {
                    return false;
                }
            }
            return true;
        });
    }

    private Seat chooseSeatToSell() {
        OptionalLong firstIndex = run.settings.variation().firstSeatIndex();
        if (firstIndex.isEmpty()) {
            return run.getKeys().drawSeatToSell();
        }
        long offset = client.permutedSeatCount.getAndIncrement() * run.settings.siteCount() + client.site - 1;
        return run.getKeys().getSeatToSell(firstIndex.getAsLong() + offset);
    }

    private Request createInventorySale() {
        var booking = new InventoryBooking(client.allocateIds(1), run.getKeys().drawInventoryId());
        return createSale(
                RequestType.SELL_INVENTORY, booking.bookingId(), 1, () -> movableBooking = booking, connection -> {
                    int inventoryId = booking.inventoryId();
                    int rowCount = run.settings.workload() == Workload.CLIENT_RMW
                            ? incrementSoldAtClient(connection, inventoryId)
                            : incrementSold(connection, inventoryId);
                    if (!checkOneRow(rowCount, "sell_inventory")) {
                        return false;
                    }
                    connection.update(
                            "INSERT INTO bookings (booking_id, customer_id, trip_id, inventory_id, price_cents, details) VALUES (?, ?, ?, ?, ?, ?)",
                            createBookingValues(
                                    booking.bookingId(), DataSet.getTripOfInventory(inventoryId), inventoryId));
                    return true;
                });
    }

    private Request createSale(
            RequestType type, long firstBookingId, int bookingCount, Runnable onCommit, Request.Body body) {
        Consumer<Ledger> effect = ledger -> {
            for (int index = 0; index < bookingCount; index++) {
                ledger.bookingIds.add(firstBookingId + index);
            }
        };
        return new Request(type, false, body, effect, () -> {
            client.acknowledgedRowId.set(firstBookingId);
            onCommit.run();
        });
    }

    private Request createHold() {
        Seat seat = run.getKeys().drawSeatToHold();
        long customerId = run.getKeys().drawCustomerId();
        Request.Body body = connection -> {
            long nowMillis = System.currentTimeMillis();
            return connection.update(
                            "UPDATE seats SET held_by = ?, held_until_ms = ?, hold_count = hold_count + 1"
                                    + " WHERE trip_id = ? AND seat_no = ? AND held_until_ms < ?",
                            customerId,
                            nowMillis + HOLD_MILLIS,
                            seat.tripId(),
                            seat.seatNo(),
                            nowMillis)
                    == 1;
        };
        return new Request(RequestType.HOLD_SEAT, true, body, ledger -> ledger.addHold(seat.toKey()), () -> {});
    }

    private Request createVehicleMove() {
        int vehicleId = KeyChooser.drawBetween(1, DataSet.VEHICLE_COUNT);
        int kilometers = KeyChooser.drawBetween(1, 200);
        Request.Body body = connection -> checkOneRow(
                connection.update(
                        "UPDATE vehicles SET station_id = ?, odometer_km = odometer_km + ?, updated_at = now() WHERE vehicle_id = ?",
                        KeyChooser.drawBetween(1, 900),
                        kilometers,
                        vehicleId),
                "move_vehicle");
        return new Request(
                RequestType.MOVE_VEHICLE, true, body, ledger -> ledger.addKilometers(vehicleId, kilometers), () -> {});
    }

    private Request createRebook(InventoryBooking booking) {
        movableBooking = null;
        int sourceId = booking.inventoryId();
        int targetId = drawOtherInventoryId(sourceId);
        boolean isSourceFirst = ThreadLocalRandom.current().nextBoolean();
        Request.Body body = connection -> {
            int rowCount = isSourceFirst
                    ? decrementSold(connection, sourceId) * incrementSold(connection, targetId)
                    : incrementSold(connection, targetId) * decrementSold(connection, sourceId);
            rowCount *= connection.update(
                    "UPDATE bookings SET inventory_id = ?, trip_id = ? WHERE booking_id = ? AND inventory_id = ?",
                    targetId,
                    DataSet.getTripOfInventory(targetId),
                    booking.bookingId(),
                    sourceId);
            return checkOneRow(rowCount, "rebook");
        };
        return new Request(
                RequestType.REBOOK,
                false,
                body,
                _ -> {},
                () -> movableBooking = new InventoryBooking(booking.bookingId(), targetId));
    }

    private int drawOtherInventoryId(int excludedId) {
        int inventoryId;
        do {
            inventoryId = run.getKeys().drawInventoryId();
        } while (inventoryId == excludedId);
        return inventoryId;
    }

    private boolean sellSeat(ClientConnection connection, Seat seat, long bookingId) throws SQLException {
        int rowCount = connection.update(
                "UPDATE seats SET booking_id = ? WHERE trip_id = ? AND seat_no = ? AND booking_id IS NULL",
                bookingId,
                seat.tripId(),
                seat.seatNo());
        if (rowCount == 0) {
            run.acknowledged.addRefusedSeat(seat.toKey());
            return false;
        }
        connection.update(
                "INSERT INTO bookings (booking_id, customer_id, trip_id, seat_no, price_cents, details) VALUES (?, ?, ?, ?, ?, ?)",
                createBookingValues(bookingId, seat.tripId(), seat.seatNo()));
        return true;
    }

    private Object[] createBookingValues(long bookingId, int tripId, int seatNoOrInventoryId) {
        String details = BookingDetails.generate(ThreadLocalRandom.current());
        return new Object[] {
            bookingId,
            run.getKeys().drawCustomerId(),
            tripId,
            seatNoOrInventoryId,
            KeyChooser.drawBetween(500, 20_000),
            details
        };
    }

    private static int incrementSold(ClientConnection connection, int inventoryId) throws SQLException {
        return connection.update(
                "UPDATE seat_inventory SET sold = sold + 1 WHERE inventory_id = ? AND sold < capacity", inventoryId);
    }

    private static int decrementSold(ClientConnection connection, int inventoryId) throws SQLException {
        return connection.update(
                "UPDATE seat_inventory SET sold = sold - 1 WHERE inventory_id = ? AND sold > 0", inventoryId);
    }

    private static int incrementSoldAtClient(ClientConnection connection, int inventoryId) throws SQLException {
        try (var row =
                connection.query("SELECT sold FROM seat_inventory WHERE inventory_id = ? FOR UPDATE", inventoryId)) {
            return row.next()
                    ? connection.update(
                            "UPDATE seat_inventory SET sold = ? WHERE inventory_id = ?", row.getInt(1) + 1, inventoryId)
                    : 0;
        }
    }

    /** For updates that match one row in every serial execution. */
    private boolean checkOneRow(int rowCount, String requestName) {
        return run.checkRowCount(requestName, rowCount, 1);
    }
}
