package dev.ordo.sql;

/** Temporary files for sorts and aggregates. Thread-safe. Its methods may block, and throw {@code SqlException}. */
public interface SpillSpace {
    /** A file that vanishes when it is closed or the process ends. One thread at a time uses it. */
    interface SpillFile extends AutoCloseable {
        /** Appends the first length of bytes. */
        void append(byte[] bytes, int length);

        /** Returns length bytes from position on. */
        byte[] read(long position, int length);

        @Override
        void close();
    }

    /** Returns the memory that one sort or aggregate may hold before it spills. */
    long getThresholdBytes();

    SpillFile createFile();
}
