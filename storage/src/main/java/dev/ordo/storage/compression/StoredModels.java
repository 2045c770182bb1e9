package dev.ordo.storage.compression;

import com.google.common.base.Suppliers;
import dev.ordo.storage.StorageException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * The models that a store's compressed values refer to, numbered from 0. They are records of the metadata column family,
 * and are never changed or removed. Thread-safe.
 */
public final class StoredModels {
    /** A model's id and encoder. */
    public record Encoder(int id, ValueEncoder encoder) {}

    private record Slot(byte[] serialized, Supplier<ValueDecoder> decoder) {}

    private final List<Slot> slots = new CopyOnWriteArrayList<>();

    public void loadModels(RocksDB db, ColumnFamilyHandle metadata) throws RocksDBException {
        for (byte[] serialized; (serialized = db.get(metadata, createKey(slots.size()))) != null; ) {
            addModel(serialized);
        }
    }

    /** Adds the records of the models from {@code firstId} on to {@code batch}, and returns the next id. */
    public int addToBatch(int firstId, ColumnFamilyHandle metadata, WriteBatch batch) throws RocksDBException {
        int id = firstId;
        for (; id < slots.size(); id++) {
            batch.put(metadata, createKey(id), getSerialized(id));
        }
        return id;
    }

    private static byte[] createKey(int id) {
        return ("value_model/" + id).getBytes(StandardCharsets.US_ASCII);
    }

    /** Returns the new model's id. */
    public synchronized int addModel(byte[] serialized) {
        slots.add(new Slot(serialized, Suppliers.memoize(() -> new ValueDecoder(ValueModel.deserialize(serialized)))));
        return slots.size() - 1;
    }

    public int getCount() {
        return slots.size();
    }

    public byte[] getSerialized(int id) {
        return slots.get(id).serialized();
    }

    public Encoder createEncoder(int id) {
        return new Encoder(id, new ValueEncoder(ValueModel.deserialize(getSerialized(id))));
    }

    public ValueDecoder getDecoder(int id) {
        if (id >= slots.size()) {
            throw new StorageException(
                    "a value has modelId=%d, but the store has modelCount=%d".formatted(id, slots.size()));
        }
        return slots.get(id).decoder().get();
    }
}
