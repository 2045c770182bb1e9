package dev.ordo.transaction.statement;

/** The state of one statement that runs as several operations, possibly in several transactions, as COPY does. */
public final class ContinuedStatement {
    /** The value of {@code now()}, or 0 before the first operation. */
    long transactionTimestamp;

    long statementTimestamp;
    long noticeByteCount;
}
