package dev.ordo.checker;

/** The time from the answer of a locking statement until the client sent COMMIT. */
record LockPeriod(long key, long startMicros, long endMicros) {}
