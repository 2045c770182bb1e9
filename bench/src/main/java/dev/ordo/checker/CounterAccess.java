package dev.ordo.checker;

/** A read of a counter's value, after which the client wrote {@code value + difference} unless difference is 0. */
record CounterAccess(long key, long value, long difference) {}
