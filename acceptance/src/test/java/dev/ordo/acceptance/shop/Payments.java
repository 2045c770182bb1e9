package dev.ordo.acceptance.shop;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** A payment gateway outside the database. It has no idempotency keys, so each call charges. Thread-safe. */
final class Payments {
    private final AtomicInteger lastPaymentId = new AtomicInteger();
    private final Map<Integer, Integer> cartIdsByPayment = new ConcurrentHashMap<>();

    /** Returns the payment's id. */
    int chargeCart(int cartId) {
        int paymentId = lastPaymentId.incrementAndGet();
        cartIdsByPayment.put(paymentId, cartId);
        return paymentId;
    }

    void refundPayment(int paymentId) {
        cartIdsByPayment.remove(paymentId);
    }

    /** Returns "cartId paymentId" for each payment that was not refunded. */
    List<String> listPayments() {
        return cartIdsByPayment.entrySet().stream()
                .map(payment -> payment.getValue() + " " + payment.getKey())
                .toList();
    }
}
