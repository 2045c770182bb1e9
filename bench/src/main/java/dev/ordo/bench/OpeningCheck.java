package dev.ordo.bench;

import dev.ordo.bench.SiteScan.Table;
import dev.ordo.bench.TableScan.Digest;
import java.sql.SQLException;
import java.util.concurrent.atomic.LongAdder;

/** Compares the opening's tables at one idle site with the ledgers. Rows are arrays in the column order of shop.sql. */
final class OpeningCheck {
    private final SiteScan scan;
    private final Ledger acknowledged;
    private final Ledger unknown;
    private final Violations violations = new Violations();
    private final SparseIntArray paymentCountByHoldId = new SparseIntArray();
    /** 0 for a released hold. */
    private final SparseIntArray legMaskByHoldId = new SparseIntArray();

    private final SparseIntArray legMaskBySeatKey = new SparseIntArray();
    private final SparseIntArray paidSeatCountByTrainId = new SparseIntArray();
    private final LongAdder acknowledgedHoldCount = new LongAdder();
    private final LongAdder paidHoldCount = new LongAdder();

    OpeningCheck(SiteScan scan, Ledger acknowledged, Ledger unknown) {
        this.scan = scan;
        this.acknowledged = acknowledged;
        this.unknown = unknown;
    }

    SiteCheck.Result run() throws SQLException, InterruptedException {
        Digest payments = scan.scanTable(Table.HOLD_PAYMENTS, row -> paymentCountByHoldId.add(row[1], 1));
        Digest holds = scan.scanTable(Table.HOLDS, this::checkHold);
        violations.checkCount("acknowledged holds", acknowledgedHoldCount.sum(), acknowledged.holdIds.size());
        violations.checkCount("payments of holds", payments.rowCount(), paidHoldCount.sum());
        Digest heldSeats = scan.scanTable(Table.HELD_SEATS, this::checkHeldSeat);
        Digest seats = scan.scanTable(Table.TRAIN_SEATS, this::checkSeat);
        Digest trains = scan.scanTable(
                Table.TRAINS,
                row -> violations.checkCount("sold of train_id=", row[0], row[1], paidSeatCountByTrainId.get(row[0])));
        long trainCount = scan.dataSet().getLoadedShop().trainCount();
        violations.checkCount("trains", trains.rowCount(), trainCount);
        violations.checkCount("train seats", seats.rowCount(), trainCount * ShopDataSet.SEATS_PER_TRAIN);
        return new SiteCheck.Result(
                payments.add(holds).add(heldSeats).add(seats).add(trains), violations.toList());
    }

    private void checkHold(long[] row) {
        long holdId = row[0];
        int legMask = (int) row[3];
        long state = row[4];
        if (acknowledged.holdIds.contains(holdId)) {
            acknowledgedHoldCount.increment();
        } else if (!unknown.holdIds.contains(holdId)) {
            violations.add("hold_id=%d exists, but no result file records its commit".formatted(holdId));
        }
        boolean isPaid = state == OpeningRequests.PAID;
        boolean isReleased = state == OpeningRequests.RELEASED;
        checkState(holdId, "paid", isPaid, acknowledged.paidHoldIds, unknown.paidHoldIds);
        checkState(holdId, "released", isReleased, acknowledged.releasedHoldIds, unknown.releasedHoldIds);
        violations.checkCount("payments of hold_id=", holdId, paymentCountByHoldId.get(holdId), isPaid ? 1 : 0);
        paidHoldCount.add(isPaid ? 1 : 0);
        legMaskByHoldId.add(holdId, isReleased ? 0 : legMask);
    }

    private void checkState(long holdId, String stateName, boolean hasState, IdSet acknowledgedIds, IdSet unknownIds) {
        if (acknowledgedIds.contains(holdId) ? !hasState : hasState && !unknownIds.contains(holdId)) {
            violations.add("hold_id=%d is %s%s, contrary to the result files"
                    .formatted(holdId, hasState ? "" : "not ", stateName));
        }
    }

    private void checkHeldSeat(long[] row) {
        long holdId = row[0];
        long trainId = row[1];
        long seatNo = row[2];
        int legMask = legMaskByHoldId.get(holdId);
        int takenLegs =
                legMaskBySeatKey.getAndAccumulate(toSeatKey(trainId, seatNo), legMask, (left, right) -> left | right);
        if ((takenLegs & legMask) != 0) {
            violations.add("train_id=%d seat_no=%d is sold twice on a leg".formatted(trainId, seatNo));
        }
        paidSeatCountByTrainId.add(trainId, Math.min(1, paymentCountByHoldId.get(holdId)));
    }

    private void checkSeat(long[] row) {
        int expectedLegMask = legMaskBySeatKey.get(toSeatKey(row[0], row[1]));
        if (row[2] != expectedLegMask) {
            violations.checkCount(
                    "taken_legs of train_id=%d seat_no=%d".formatted(row[0], row[1]), row[2], expectedLegMask);
        }
    }

    private static long toSeatKey(long trainId, long seatNo) {
        return trainId * ShopDataSet.SEATS_PER_TRAIN + seatNo;
    }
}
