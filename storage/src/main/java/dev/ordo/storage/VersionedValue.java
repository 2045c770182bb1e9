package dev.ordo.storage;

/** A stored value and the seqno of the entry that last wrote it. */
public record VersionedValue(byte[] value, long seqno) {}
