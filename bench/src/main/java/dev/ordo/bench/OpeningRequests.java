package dev.ordo.bench;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.ordo.bench.Statistics.Counter;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/** Creates the updates of the opening workload: holds, their payments, and the release of expired holds. */
final class OpeningRequests {
    /** The values of {@code holds.state}. */
    static final int HELD = 0;

    static final int PAID = 1;
    static final int RELEASED = 2;

    static final double PAYMENT_PROBABILITY = 0.6;
    static final int HOLDS_PER_RELEASE = 20;
    /** The mean over holds and payments, with their COMMIT. */
    static final int ROUND_TRIP_COUNT = 5;

    static final Duration SELECTION_TIME = Duration.ofMillis(30);
    static final Duration PAYMENT_TIME = Duration.ofMillis(300);

    private static final int MAX_SEATS_PER_HOLD = 4;
    private static final int MIN_PAYMENT_DELAY_MILLIS = 2000;
    private static final int MAX_PAYMENT_DELAY_MILLIS = 10_000;
    /** A hold expires before the latest payments, so that they compete with its release. */
    private static final String INSERT_HOLD =
            "INSERT INTO holds (id, customer_id, train_id, leg_mask, expires_at) VALUES (?, ?, ?, ?, now() + interval '9 seconds')";

    private static final String SELECT_FREE_SEATS =
            "SELECT seat_no FROM train_seats WHERE train_id = ? AND taken_legs & ? = 0 ORDER BY seat_no LIMIT ?";

    private final Run run;
    private final WorkerPool pool;

    /** One customer's hold. Its train and its number of seats are known once the seats are locked. */
    private final class Hold {
        final long id = pool.client.allocateIds(1);
        final Timetable.Journey journey = Timetable.drawJourney();
        int seatCount = KeyChooser.drawBetween(1, MAX_SEATS_PER_HOLD);
        int trainId;
        long transactionStartNanos;

        /** Records the transaction that has just ended, without applicationTime. */
        void recordTransaction(Counter outcome, Duration applicationTime) {
            long latencyNanos = run.getElapsedNanos() - transactionStartNanos;
            run.record(pool.client, RequestType.TRY_TRAIN, transactionStartNanos, statistics -> {
                statistics.increment(outcome);
                statistics.recordLatency(latencyNanos - applicationTime.toNanos());
            });
            transactionStartNanos += latencyNanos;
        }

        /** Tries the trains of the route in turn, each in a transaction of its own. */
        boolean holdSeats(ClientConnection connection) throws SQLException {
            ShopDataSet shop = run.getKeys().dataSet.getLoadedShop();
            Timetable timetable = pool.client.timetable;
            int lastTrainId = Timetable.getLastTrainId(shop, journey.route());
            for (trainId = timetable.getOfferedTrainId(shop, journey); trainId <= lastTrainId; trainId++) {
                long[] seatNumbers = readIntegers(connection.query(
                        SELECT_FREE_SEATS + " FOR UPDATE SKIP LOCKED", trainId, journey.legMask(), seatCount));
                if (seatNumbers.length > 0) {
                    seatCount = seatNumbers.length;
                    connection.simulateApplicationWork(SELECTION_TIME);
                    writeHold(connection, KeyChooser.drawBetween(1, shop.customerCount()), seatNumbers);
                    return true;
                }
                // A train stays on offer while its free seats are only locked.
                if (trainId == timetable.getOfferedTrainId(shop, journey)
                        && readIntegers(connection.query(SELECT_FREE_SEATS, trainId, journey.legMask(), 1)).length
                                == 0) {
                    timetable.markSoldOut(journey, trainId);
                }
                connection.restartTransaction();
                recordTransaction(Counter.REFUSAL, Duration.ZERO);
                run.record(
                        pool.client,
                        RequestType.HOLD_SEATS,
                        run.getElapsedNanos(),
                        statistics -> statistics.increment(Counter.NEXT_TRAIN));
            }
            return false;
        }

        void writeHold(ClientConnection connection, int customerId, long[] seatNumbers) throws SQLException {
            int rowCount = connection.update(
                    "UPDATE train_seats SET taken_legs = taken_legs | ? WHERE train_id = ? AND seat_no = ANY (?::int[])",
                    journey.legMask(),
                    trainId,
                    seatNumbers);
            run.checkRowCount("hold_seats", rowCount, seatCount);
            connection.update(INSERT_HOLD, id, customerId, trainId, journey.legMask());
            connection.update("INSERT INTO held_seats SELECT ?, ?, unnest(?::int[])", id, trainId, seatNumbers);
        }

        void handleCommit() {
            recordTransaction(Counter.COMMIT, SELECTION_TIME);
            pool.client.acknowledgedRowId.set(id);
            if (ThreadLocalRandom.current().nextDouble() < PAYMENT_PROBABILITY) {
                pool.scheduleRequest(
                        new Request(
                                RequestType.PAY_HOLD,
                                false,
                                this::payHold,
                                ledger -> ledger.paidHoldIds.add(id),
                                () -> {}),
                        Duration.ofMillis(KeyChooser.drawBetween(MIN_PAYMENT_DELAY_MILLIS, MAX_PAYMENT_DELAY_MILLIS)));
            }
        }

        boolean payHold(ClientConnection connection) throws SQLException {
            long[] states = readIntegers(
                    connection.query("SELECT state FROM holds WHERE id = ? AND expires_at > now() FOR UPDATE", id));
            if (states.length == 0) {
                run.checkRowCount(
                        "pay_hold",
                        readIntegers(connection.query(
                                        "SELECT state FROM holds WHERE id = ? AND expires_at <= now()", id))
                                .length,
                        1);
                return false;
            }
            if (states[0] != HELD) {
                return false;
            }
            run.acknowledged.chargedHoldIds.add(id);
            connection.simulateApplicationWork(PAYMENT_TIME);
            connection.update("UPDATE holds SET state = " + PAID + " WHERE id = ?", id);
            connection.update(
                    "INSERT INTO hold_payments (hold_id, amount) VALUES (?, ?)",
                    id,
                    ShopDataSet.LEG_PRICE.multiply(
                            BigDecimal.valueOf((long) seatCount * Integer.bitCount(journey.legMask()))));
            connection.update("UPDATE trains SET sold = sold + ? WHERE id = ?", seatCount, trainId);
            return true;
        }
    }

    OpeningRequests(Run run, WorkerPool pool) {
        this.run = run;
        this.pool = pool;
    }

    Request createHold(long arrivalNanos) {
        var hold = new Hold();
        hold.transactionStartNanos = arrivalNanos;
        return new Request(
                RequestType.HOLD_SEATS,
                false,
                hold::holdSeats,
                ledger -> ledger.holdIds.add(hold.id),
                hold::handleCommit);
    }

    Request createRelease() {
        var holdIds = new ArrayList<Long>();
        return new Request(
                RequestType.RELEASE_HOLDS,
                false,
                connection -> releaseHolds(connection, holdIds),
                ledger -> holdIds.forEach(ledger.releasedHoldIds::add),
                () -> {});
    }

    /** Releases some expired holds, and adds them to {@code holdIds}. A hold with a locked seat is left for later. */
    private static boolean releaseHolds(ClientConnection connection, List<Long> holdIds) throws SQLException {
        long[] expiredIds = readIntegers(connection.query(
                "SELECT id FROM holds WHERE state = " + HELD + " AND expires_at < now() ORDER BY expires_at LIMIT "
                        + HOLDS_PER_RELEASE + " FOR UPDATE SKIP LOCKED"));
        if (expiredIds.length == 0) {
            return false;
        }
        Multiset<Long> skippedSeatCounts = HashMultiset.create();
        Arrays.stream(readIntegers(connection.query(
                        "SELECT hold_id FROM held_seats WHERE hold_id = ANY (?)", (Object) expiredIds)))
                .forEach(skippedSeatCounts::add);
        Arrays.stream(readIntegers(connection.query(
                        "SELECT hold_id FROM held_seats JOIN train_seats s USING (train_id, seat_no) WHERE hold_id = ANY (?) FOR UPDATE OF s SKIP LOCKED",
                        (Object) expiredIds)))
                .forEach(skippedSeatCounts::remove);
        long[] releasedIds = Arrays.stream(expiredIds)
                .filter(id -> !skippedSeatCounts.contains(id))
                .toArray();
        if (releasedIds.length == 0) {
            return false;
        }
        Arrays.stream(releasedIds).forEach(holdIds::add);
        connection.update("""
                UPDATE train_seats s SET taken_legs = taken_legs - released.leg_mask
                FROM (SELECT h.train_id, seat_no, sum(leg_mask)::int AS leg_mask FROM holds h JOIN held_seats ON hold_id = h.id
                      WHERE h.id = ANY (?) GROUP BY h.train_id, seat_no) released
                WHERE s.train_id = released.train_id AND s.seat_no = released.seat_no""", (Object) releasedIds);
        connection.update("UPDATE holds SET state = " + RELEASED + " WHERE id = ANY (?)", (Object) releasedIds);
        return true;
    }

    private static long[] readIntegers(ResultSet rows) throws SQLException {
        try (rows) {
            var values = LongStream.builder();
            while (rows.next()) {
                values.add(rows.getLong(1));
            }
            return values.build().toArray();
        }
    }
}
