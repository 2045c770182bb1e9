package dev.ordo.statemachine.keyspace;

import java.util.zip.CRC32C;

/** Fast hashes that are equal on every machine. They detect accidents, and do not resist an adversary. */
public final class Hashes {
    private Hashes() {}

    /** Returns the SplitMix64 finalizer of value: a bijection in which every input bit affects every output bit. */
    public static long mix(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    /** Returns hash extended by value. */
    public static long chain(long hash, long value) {
        return mix(hash + 0x9E3779B97F4A7C15L) ^ mix(value);
    }

    /** Returns the length and the CRC32C of bytes. */
    public static long hashBytes(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, bytes.length);
        return (long) bytes.length << 32 | checksum.getValue();
    }
}
