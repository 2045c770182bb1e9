package dev.ordo.release.api;

import org.jspecify.annotations.Nullable;

/** A key-value transaction of this release. Each method has the contract of its namesake in release 0.3.0's {@code KeyValueTransaction}. */
public interface HostTransaction {
    interface EntryCursor {
        boolean next();

        byte[] getKey();

        byte[] getValue();

        void markMatch();

        void close();
    }

    byte @Nullable [] get(byte[] key, boolean isRecorded);

    boolean exists(byte[] key);

    EntryCursor scan(byte[] start, byte[] end, boolean reverse, boolean isRecorded);

    EntryCursor scanFiltered(byte[] start, byte[] end, boolean reverse, ReleaseFilter filter);

    void put(byte[] key, byte[] value);

    void delete(byte[] key);

    void deleteRange(byte[] start, byte[] end);

    int createSavepoint();

    void rollbackToSavepoint(int savepoint);
}
