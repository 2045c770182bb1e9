package dev.ordo.bench;

import java.util.concurrent.ThreadLocalRandom;

/** Draws the keys of requests: skewed towards the departing trips, or uniformly over all rows. Thread-safe. */
final class KeyChooser {

    /** New bookings spread over this many times the preloaded customers, who thus keep about 3 bookings each. */
    private static final int CUSTOMER_GROWTH_FACTOR = 64;
    /** Larger than any count of seats, and thus coprime with it. */
    private static final long PERMUTATION_PRIME = 2_654_435_761L;

    record Seat(int tripId, int seatNo) {
        long toKey() {
            return DataSet.toSeatKey(tripId, seatNo);
        }
    }

    final DataSet dataSet;
    private final boolean isUniform;
    private final int firstTripId;
    private final ZipfDistribution hotRows;

    KeyChooser(DataSet dataSet, Workload workload, int hotRowCount) {
        this.dataSet = dataSet;
        this.isUniform = workload == Workload.UNIFORM;
        this.firstTripId = isUniform ? 1 : DataSet.DEPARTING_TRIP_COUNT + 1;
        this.hotRows = new ZipfDistribution(hotRowCount);
    }

    int drawInventoryId() {
        if (isUniform) {
            return drawBetween(1, dataSet.tripCount() * DataSet.FARE_CLASS_COUNT);
        }
        return hotRows.drawRank();
    }

    Seat drawSeatToSell() {
        return new Seat(drawBetween(firstTripId, dataSet.tripCount()), drawBetween(1, DataSet.SEATS_PER_TRIP));
    }

    /** Returns the seat at {@code index} of a permutation of the seats that are for sale. It repeats after the last. */
    Seat getSeatToSell(long index) {
        long seatCount = (dataSet.tripCount() - firstTripId + 1L) * DataSet.SEATS_PER_TRIP;
        long seatIndex = index % seatCount * PERMUTATION_PRIME % seatCount;
        return new Seat(
                firstTripId + (int) (seatIndex / DataSet.SEATS_PER_TRIP),
                1 + (int) (seatIndex % DataSet.SEATS_PER_TRIP));
    }

    Seat drawSeatToHold() {
        return isUniform ? drawSeatToSell() : new Seat(drawBetween(1, DataSet.DEPARTING_TRIP_COUNT), drawBetween(1, 3));
    }

    Seat drawSeatToRead() {
        return isUniform || ThreadLocalRandom.current().nextBoolean()
                ? drawSeatToSell()
                : new Seat(drawBetween(1, DataSet.DEPARTING_TRIP_COUNT), drawBetween(1, DataSet.SEATS_PER_TRIP));
    }

    int drawTripId() {
        return drawBetween(1, dataSet.tripCount());
    }

    long drawPreloadedCustomerId() {
        return 1 + ThreadLocalRandom.current().nextLong(dataSet.getCustomerCount());
    }

    long drawCustomerId() {
        return 1 + ThreadLocalRandom.current().nextLong(dataSet.getCustomerCount() * CUSTOMER_GROWTH_FACTOR);
    }

    /** Both bounds are inclusive. */
    static int drawBetween(int minimum, int maximum) {
        return ThreadLocalRandom.current().nextInt(minimum, maximum + 1);
    }
}
