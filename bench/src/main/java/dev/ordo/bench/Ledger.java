package dev.ordo.bench;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The effects of a set of updates, which the checks compare with the database. Thread-safe. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class Ledger {
    /** A sparse bit set: bit {@code id % 64} of the word with the key {@code id / 64}. */
    private final Map<Long, Long> bookingIdWords = new ConcurrentHashMap<>();

    private final Map<Long, Long> holdCountBySeatKey = new ConcurrentHashMap<>();
    private final Map<Long, Long> kilometersByVehicleId = new ConcurrentHashMap<>();
    private final Set<Long> refusedSeatKeys = ConcurrentHashMap.newKeySet();
    private final Set<Integer> soldOutTripIds = ConcurrentHashMap.newKeySet();

    void addBooking(long bookingId) {
        bookingIdWords.merge(bookingId >>> 6, 1L << bookingId, (left, right) -> left | right);
    }

    void addHold(long seatKey) {
        holdCountBySeatKey.merge(seatKey, 1L, Long::sum);
    }

    void addKilometers(long vehicleId, long kilometers) {
        kilometersByVehicleId.merge(vehicleId, kilometers, Long::sum);
    }

    void addRefusedSeat(long seatKey) {
        refusedSeatKeys.add(seatKey);
    }

    void addSoldOutTrip(int tripId) {
        soldOutTripIds.add(tripId);
    }

    /** Adds {@code other}, which must no longer change. */
    void add(Ledger other) {
        other.bookingIdWords.forEach((key, word) -> bookingIdWords.merge(key, word, (left, right) -> left | right));
        other.holdCountBySeatKey.forEach((key, count) -> holdCountBySeatKey.merge(key, count, Long::sum));
        other.kilometersByVehicleId.forEach(this::addKilometers);
        refusedSeatKeys.addAll(other.refusedSeatKeys);
        soldOutTripIds.addAll(other.soldOutTripIds);
    }

    boolean containsBooking(long bookingId) {
        return (bookingIdWords.getOrDefault(bookingId >>> 6, 0L) & 1L << bookingId) != 0;
    }

    long countBookings() {
        return bookingIdWords.values().stream().mapToLong(Long::bitCount).sum();
    }

    long getHoldCount(long seatKey) {
        return holdCountBySeatKey.getOrDefault(seatKey, 0L);
    }

    long getKilometers(long vehicleId) {
        return kilometersByVehicleId.getOrDefault(vehicleId, 0L);
    }

    boolean wasReportedSold(int tripId, long seatKey) {
        return refusedSeatKeys.contains(seatKey) || soldOutTripIds.contains(tripId);
    }
}
