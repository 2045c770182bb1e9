package dev.ordo.bulk;

/** A row, an index entry or an auxiliary entry, with the seqno of the row from which it stems. */
public record BuildEntry(byte[] key, byte[] value, long seqno) {}
