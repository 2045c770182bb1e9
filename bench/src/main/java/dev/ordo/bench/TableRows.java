package dev.ordo.bench;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;

/**
 * The initial rows of one table, in primary key order, as a function of the row's index from 0.
 *
 * @param rowAt returns a value for every column, in the schema's order; null is SQL NULL
 */
public record TableRows(String table, long rowCount, LongFunction<Object[]> rowAt) {
    private static final String LOAD_TIME = "2027-01-01 00:00:00";
    private static final List<String> FARE_CLASSES = List.of("first", "second", "saver");

    /** Returns the statements that create the tables and indexes, separated by semicolons. */
    public static String getSchema(DataSet dataSet) throws IOException {
        return Resources.toString(Resources.getResource(TableRows.class, "schema.sql"), StandardCharsets.UTF_8)
                + "CREATE TABLE bench_data_set (trip_count integer PRIMARY KEY, booking_count bigint NOT NULL,"
                + " train_count integer NOT NULL, marker bigint NOT NULL);\n"
                + (dataSet.trainCount() > 0
                        ? "CREATE INDEX free_seats ON seats (trip_id, seat_no) WHERE booking_id IS NULL;\n"
                        : "");
    }

    /** Returns every table. {@code bench_data_set} is last, so that its row marks a complete load. */
    public static List<TableRows> listTables(DataSet dataSet) {
        long tripSeatCount = (long) dataSet.tripCount() * DataSet.SEATS_PER_TRIP;
        return List.of(
                new TableRows(
                        "seat_inventory",
                        (long) dataSet.tripCount() * DataSet.FARE_CLASS_COUNT,
                        TableRows::createInventory),
                new TableRows(
                        "seats",
                        tripSeatCount + (long) dataSet.trainCount() * DataSet.TRAIN_SEAT_COUNT,
                        index -> index < tripSeatCount
                                ? createSeat(1, index, DataSet.SEATS_PER_TRIP)
                                : createSeat(dataSet.tripCount() + 1, index - tripSeatCount, DataSet.TRAIN_SEAT_COUNT)),
                new TableRows("bookings", dataSet.bookingCount(), index -> createBooking(dataSet, index)),
                new TableRows("vehicles", DataSet.VEHICLE_COUNT, index ->
                        new Object[] {index + 1, index % 900, 0, LOAD_TIME}),
                new TableRows("bench_data_set", 1, _ ->
                        new Object[] {dataSet.tripCount(), dataSet.bookingCount(), dataSet.trainCount(), 0}));
    }

    /** Returns the rows from {@code startIndex}, inclusive, to {@code endIndex}, exclusive, in COPY's text format. */
    public byte[] encodeCopyText(long startIndex, long endIndex) {
        var text = new StringBuilder();
        for (long index = startIndex; index < endIndex; index++) {
            for (Object value : rowAt.apply(index)) {
                text.append(value == null ? "\\N" : value).append('\t');
            }
            text.setCharAt(text.length() - 1, '\n');
        }
        return text.toString().getBytes(StandardCharsets.UTF_8);
    }

    private static Object[] createInventory(long index) {
        int inventoryId = (int) index + 1;
        String fareClass = FARE_CLASSES.get((int) (index % DataSet.FARE_CLASS_COUNT));
        return new Object[] {inventoryId, DataSet.getTripOfInventory(inventoryId), fareClass, 1_000_000_000, 0};
    }

    private static Object[] createSeat(int firstTripId, long index, int seatsPerTrip) {
        return new Object[] {firstTripId + index / seatsPerTrip, 1 + index % seatsPerTrip, null, null, 0, 0};
    }

    private static Object[] createBooking(DataSet dataSet, long index) {
        var random = new SplittableRandom(index).split();
        return new Object[] {
            index + 1,
            1 + random.nextLong(dataSet.getCustomerCount()),
            1 + random.nextInt(dataSet.tripCount()),
            null,
            null,
            random.nextInt(500, 20_000),
            BookingDetails.generate(random),
            LOAD_TIME
        };
    }
}
