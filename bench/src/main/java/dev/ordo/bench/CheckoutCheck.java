package dev.ordo.bench;

import dev.ordo.bench.SiteScan.Table;
import dev.ordo.bench.TableScan.Digest;
import java.sql.SQLException;
import java.util.concurrent.atomic.LongAdder;

/** Compares the checkout tables at one idle site with the ledgers. Rows are arrays in the column order of shop.sql. */
final class CheckoutCheck {
    private final SiteScan scan;
    private final Ledger acknowledged;
    private final Ledger unknown;
    private final Violations violations = new Violations();
    private final SparseIntArray ticketCountByOrderId = new SparseIntArray();
    private final SparseIntArray ticketCountByLegId = new SparseIntArray();
    private final SparseIntArray paymentCountByOrderId = new SparseIntArray();
    private final SparseIntArray orderCountByCustomerId = new SparseIntArray();
    private final LongAdder acknowledgedOrderCount = new LongAdder();

    CheckoutCheck(SiteScan scan, Ledger acknowledged, Ledger unknown) {
        this.scan = scan;
        this.acknowledged = acknowledged;
        this.unknown = unknown;
    }

    SiteCheck.Result run() throws SQLException, InterruptedException {
        Digest tickets = scan.scanTable(Table.TICKETS, row -> {
            ticketCountByOrderId.add(row[1], 1);
            ticketCountByLegId.add(row[2], 1);
        });
        Digest payments = scan.scanTable(Table.PAYMENTS, row -> paymentCountByOrderId.add(row[1], 1));
        Digest orders = scan.scanTable(Table.ORDERS, this::checkOrder);
        Digest audit = scan.scanTable(Table.AUDIT, _ -> {});
        violations.checkCount("acknowledged orders", acknowledgedOrderCount.sum(), acknowledged.orderIds.size());
        violations.checkCount("tickets", tickets.rowCount(), orders.rowCount() * CheckoutRequests.LEGS_PER_ORDER);
        violations.checkCount("payments", payments.rowCount(), orders.rowCount());
        violations.checkCount("audit rows", audit.rowCount(), orders.rowCount());
        Digest legs = scan.scanTable(
                Table.LEGS,
                row -> violations.checkCount("sold of leg_id=", row[0], row[2], ticketCountByLegId.get(row[0])));
        Digest customers = scan.scanTable(
                Table.CUSTOMERS,
                row -> violations.checkCount(
                        "points of customer_id=", row[0], row[2], orderCountByCustomerId.get(row[0])));
        int customerCount = scan.dataSet().getLoadedShop().customerCount();
        violations.checkCount("legs", legs.rowCount(), customerCount);
        violations.checkCount("customers", customers.rowCount(), customerCount);
        return new SiteCheck.Result(
                tickets.add(payments).add(orders).add(audit).add(legs).add(customers), violations.toList());
    }

    private void checkOrder(long[] row) {
        long orderId = row[0];
        if (acknowledged.orderIds.contains(orderId)) {
            acknowledgedOrderCount.increment();
        } else if (!unknown.orderIds.contains(orderId)) {
            violations.add("order_id=%d exists, but no result file records its commit".formatted(orderId));
        }
        orderCountByCustomerId.add(row[1], 1);
        violations.checkCount(
                "tickets of order_id=", orderId, ticketCountByOrderId.get(orderId), CheckoutRequests.LEGS_PER_ORDER);
        violations.checkCount("payments of order_id=", orderId, paymentCountByOrderId.get(orderId), 1);
    }
}
