package dev.ordo.session.tracking;

/** Classifies a session by whether most of its recent transactions have written. */
public final class TransactionMix {
    /** The class changes when the balance reaches this or its negative, so that an even mix rarely changes it. */
    private static final int MAX_BALANCE = 4;

    /** The count of updates less that of other transactions. */
    private int balance;

    private boolean isMostlyUpdates;

    void recordTransaction(boolean isUpdate) {
        balance = Math.clamp(balance + (isUpdate ? 1L : -1L), -MAX_BALANCE, MAX_BALANCE);
        if (Math.abs(balance) == MAX_BALANCE) {
            isMostlyUpdates = balance > 0;
        }
    }

    public boolean isMostlyUpdates() {
        return isMostlyUpdates;
    }
}
