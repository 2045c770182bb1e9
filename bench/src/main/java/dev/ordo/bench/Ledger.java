package dev.ordo.bench;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The effects of a set of updates, which the checks compare with the database. Thread-safe. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class Ledger {
    @JsonProperty("bookingIdWords")
    final IdSet bookingIds = new IdSet();

    final IdSet orderIds = new IdSet();
    final IdSet holdIds = new IdSet();
    /** The holds whose customer the application has charged, whatever became of the transaction. */
    final IdSet chargedHoldIds = new IdSet();

    final IdSet paidHoldIds = new IdSet();
    final IdSet releasedHoldIds = new IdSet();

    private final Map<Long, Long> holdCountBySeatKey = new ConcurrentHashMap<>();
    private final Map<Long, Long> kilometersByVehicleId = new ConcurrentHashMap<>();
    private final Set<Long> refusedSeatKeys = ConcurrentHashMap.newKeySet();
    private final Set<Integer> soldOutTripIds = ConcurrentHashMap.newKeySet();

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
        bookingIds.addAll(other.bookingIds);
        orderIds.addAll(other.orderIds);
        holdIds.addAll(other.holdIds);
        chargedHoldIds.addAll(other.chargedHoldIds);
        paidHoldIds.addAll(other.paidHoldIds);
        releasedHoldIds.addAll(other.releasedHoldIds);
        other.holdCountBySeatKey.forEach((key, count) -> holdCountBySeatKey.merge(key, count, Long::sum));
        other.kilometersByVehicleId.forEach(this::addKilometers);
        refusedSeatKeys.addAll(other.refusedSeatKeys);
        soldOutTripIds.addAll(other.soldOutTripIds);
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
