package dev.ordo.statemachine.evaluation;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.statemachine.message.StatementDefinition;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.StoreWriter;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The replicated ring of frequent statement definitions, so that a message carries an id instead of a statement's text.
 * Ids start at 1 and are never reused. The apply thread writes it, and any thread reads it.
 */
public final class StatementDictionary {
    /** Larger definitions always travel inline. */
    public static final int MAX_DEFINITION_BYTES = 16 << 10;

    private static final int CAPACITY = 4096;

    /** Ids in the oldest quarter of the ring are not handed out, because they may be evicted while in flight. */
    private static final int USABLE_ID_COUNT = CAPACITY * 3 / 4;

    private record Slot(long id, StatementDefinition definition) {}

    private final AtomicReferenceArray<@Nullable Slot> slots = new AtomicReferenceArray<>(CAPACITY);
    private final ConcurrentHashMap<StatementDefinition, Long> latestIds = new ConcurrentHashMap<>();
    private volatile long lastId;

    /** A later id may get another definition, if its entry is skipped. */
    private volatile long lastPublishedId;

    public StatementDictionary(StoreReader state) {
        byte[] start = SystemKeys.begin(SystemKeys.DEFINITION).toByteArray();
        try (Cursor rows = state.scan(start, SystemKeys.getEnd(SystemKeys.DEFINITION), false, BlockingMode.BLOCKING)) {
            while (rows.next()) {
                ByteReader in = new ByteReader(rows.getValue());
                install(new Slot(in.readVarLong(), new StatementDefinition(in.readSizedBytes())));
            }
        }
        publish();
    }

    /** Lets new messages refer to the definitions so far. */
    public void publish() {
        lastPublishedId = lastId;
    }

    /** Returns the id under which a new message can refer to definition, or 0 if there is none. */
    public long findId(StatementDefinition definition) {
        long id = findUsableId(definition);
        return id <= lastPublishedId ? id : 0;
    }

    private long findUsableId(StatementDefinition definition) {
        Long id = latestIds.get(definition);
        return id != null && id > lastId - USABLE_ID_COUNT ? id : 0;
    }

    /** Returns the definition with this id, or null if it has been evicted. */
    @Nullable
    StatementDefinition findDefinition(long id) {
        Slot slot = slots.get(getSlotIndex(id));
        return slot != null && slot.id() == id ? slot.definition() : null;
    }

    public void define(StatementDefinition definition, StoreWriter writer) {
        if (findUsableId(definition) != 0) {
            return;
        }
        long id = lastId + 1;
        writer.put(
                SystemKeys.begin(SystemKeys.DEFINITION)
                        .writeShort(getSlotIndex(id))
                        .toByteArray(),
                new ByteWriter()
                        .writeVarLong(id)
                        .writeSizedBytes(definition.getEncoding())
                        .toByteArray());
        install(new Slot(id, definition));
    }

    private void install(Slot slot) {
        Slot evicted = slots.getAndSet(getSlotIndex(slot.id()), slot);
        if (evicted != null) {
            latestIds.remove(evicted.definition(), evicted.id());
        }
        latestIds.merge(slot.definition(), slot.id(), Math::max);
        long highestId = Math.max(lastId, slot.id());
        lastId = highestId;
    }

    private static int getSlotIndex(long id) {
        return (int) (id % CAPACITY);
    }

    /** Returns the definition that invocation carries or refers to, or null if that has been evicted. */
    @Nullable
    StatementDefinition findDefinition(Invocation invocation) {
        StatementDefinition inline = invocation.inlineDefinition();
        return inline != null ? inline : findDefinition(invocation.definitionId());
    }
}
