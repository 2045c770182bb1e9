package dev.ordo.session.tracking;

/** Classifies a session by whether most of its recent transactions were updates, whatever their outcome. */
public final class TransactionMix {
    /** The class changes when the balance reaches this or its negative, so that an even mix rarely changes it. */
    private static final int MAX_BALANCE = 4;

    /** The count of updates less that of other transactions. */
    private int balance;

    /** Stops at twice MAX_BALANCE. */
    private int transactionCount;

    private boolean isMostlyUpdates;

    /** A new session needs a smaller balance, because a connection of a large pool may run only a few transactions a minute. */
    void recordTransaction(boolean isUpdate) {
        transactionCount = Math.min(transactionCount + 1, 2 * MAX_BALANCE);
        balance = Math.clamp(balance + (isUpdate ? 1L : -1L), -MAX_BALANCE, MAX_BALANCE);
        if (2 * Math.abs(balance) >= transactionCount) {
            isMostlyUpdates = balance > 0;
        }
    }

    public boolean isMostlyUpdates() {
        return isMostlyUpdates;
    }
}
