package dev.ordo.bench;

import dev.ordo.bench.SiteScan.Table;
import dev.ordo.bench.TableScan.Digest;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Compares the rail tables at one idle site with the ledgers. Rows are arrays in the column order of schema.sql. */
final class SiteCheck {

    /** {@code violations} lists the first few. */
    record Result(Digest digest, List<String> violations) {
        Result add(Result other) {
            return new Result(
                    digest.add(other.digest),
                    Stream.concat(violations.stream(), other.violations.stream())
                            .toList());
        }
    }

    private final SiteScan scan;
    private final DataSet dataSet;
    private final Ledger acknowledged;
    private final Ledger unknown;
    private final Violations violations = new Violations();
    /** The booking that names each seat, at index {@code seat_no - 1}; 0 if none does. */
    private final Map<Integer, AtomicLongArray> bookingIdsByTripId = new ConcurrentHashMap<>();

    private final Map<Long, LongAdder> bookingCountByInventoryId = new ConcurrentHashMap<>();
    private final LongAdder acknowledgedBookingCount = new LongAdder();
    private final LongAdder preloadedBookingCount = new LongAdder();
    private final LongAdder unmatchedSeatBookingCount = new LongAdder();

    SiteCheck(SiteScan scan, Ledger acknowledged, Ledger unknown) {
        this.scan = scan;
        this.dataSet = scan.dataSet();
        this.acknowledged = acknowledged;
        this.unknown = unknown;
    }

    Result run() throws SQLException, InterruptedException {
        Digest bookings = scan.scanTable(Table.BOOKINGS, this::checkBooking);
        violations.checkCount("acknowledged bookings", acknowledgedBookingCount.sum(), acknowledged.bookingIds.size());
        violations.checkCount(
                "preloaded bookings",
                preloadedBookingCount.sum(),
                scan.skipsPreloadedBookings() ? 0 : dataSet.bookingCount());
        Digest inventory = scan.scanTable(Table.SEAT_INVENTORY, this::checkInventory);
        violations.checkCount(
                "inventory rows", inventory.rowCount(), (long) dataSet.tripCount() * DataSet.FARE_CLASS_COUNT);
        Digest vehicles = scan.scanTable(Table.VEHICLES, this::checkVehicle);
        violations.checkCount("vehicles", vehicles.rowCount(), DataSet.VEHICLE_COUNT);
        Digest seats = scan.scanTable(Table.SEATS, this::checkSeat);
        violations.checkCount(
                "seats",
                seats.rowCount(),
                (long) dataSet.tripCount() * DataSet.SEATS_PER_TRIP
                        + (long) dataSet.trainCount() * DataSet.TRAIN_SEAT_COUNT);
        violations.checkCount("bookings of seats that do not exist", unmatchedSeatBookingCount.sum(), 0);
        return new Result(bookings.add(inventory).add(vehicles).add(seats), violations.toList());
    }

    private void checkBooking(long[] row) {
        long bookingId = row[0];
        int tripId = (int) row[2];
        int seatNo = (int) row[3];
        long inventoryId = row[4];
        if (bookingId >= 1 && bookingId <= dataSet.bookingCount()) {
            preloadedBookingCount.increment();
        } else if (acknowledged.bookingIds.contains(bookingId)) {
            acknowledgedBookingCount.increment();
        } else if (!unknown.bookingIds.contains(bookingId)) {
            violations.add("booking_id=%d exists, but no result file records its commit".formatted(bookingId));
        }
        if (seatNo != 0) {
            if (exchangeBookingId(tripId, seatNo, bookingId) == 0) {
                unmatchedSeatBookingCount.increment();
            } else {
                violations.add("trip_id=%d seat_no=%d has two bookings".formatted(tripId, seatNo));
            }
        }
        if (inventoryId != 0) {
            bookingCountByInventoryId
                    .computeIfAbsent(inventoryId, _ -> new LongAdder())
                    .increment();
        }
    }

    /** Sets the seat's booking, and returns the previous one. A seat number out of range never has one. */
    private long exchangeBookingId(int tripId, int seatNo, long bookingId) {
        int seatCount = tripId > dataSet.tripCount() ? DataSet.TRAIN_SEAT_COUNT : DataSet.SEATS_PER_TRIP;
        if (seatNo < 1 || seatNo > seatCount) {
            return 0;
        }
        AtomicLongArray bookingIds = bookingId == 0
                ? bookingIdsByTripId.get(tripId)
                : bookingIdsByTripId.computeIfAbsent(tripId, _ -> new AtomicLongArray(seatCount));
        return bookingIds == null ? 0 : bookingIds.getAndSet(seatNo - 1, bookingId);
    }

    private void checkInventory(long[] row) {
        long inventoryId = row[0];
        long soldCount = row[4];
        LongAdder bookingCount = bookingCountByInventoryId.get(inventoryId);
        violations.checkCount(
                "sold of inventory_id=" + inventoryId, soldCount, bookingCount == null ? 0 : bookingCount.sum());
    }

    private void checkVehicle(long[] row) {
        long vehicleId = row[0];
        long odometerKilometers = row[2];
        long excess = odometerKilometers - acknowledged.getKilometers(vehicleId);
        if (excess < 0 || excess > unknown.getKilometers(vehicleId)) {
            violations.add("odometer_km of vehicle_id=%d differs from the acknowledged sum by %d"
                    .formatted(vehicleId, excess));
        }
    }

    private void checkSeat(long[] row) {
        int tripId = (int) row[0];
        int seatNo = (int) row[1];
        long bookingId = row[2];
        long holdCount = row[5];
        long seatKey = DataSet.toSeatKey(tripId, seatNo);
        long expectedBookingId = exchangeBookingId(tripId, seatNo, 0);
        if (expectedBookingId != 0) {
            unmatchedSeatBookingCount.decrement();
        }
        if (bookingId != expectedBookingId) {
            violations.add("trip_id=%d seat_no=%d has booking_id=%d, but its booking is %s"
                    .formatted(tripId, seatNo, bookingId, expectedBookingId == 0 ? "null" : expectedBookingId));
        }
        if (bookingId == 0 && acknowledged.wasReportedSold(tripId, seatKey)) {
            violations.add("trip_id=%d seat_no=%d is free, but a sale was refused".formatted(tripId, seatNo));
        }
        long excess = holdCount - acknowledged.getHoldCount(seatKey);
        if (excess < 0 || (excess > 0 && excess > unknown.getHoldCount(seatKey))) {
            violations.add("hold_count of trip_id=%d seat_no=%d differs from the acknowledged count by %d"
                    .formatted(tripId, seatNo, excess));
        }
    }
}
