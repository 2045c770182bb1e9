package dev.ordo.sql.executor.table;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.codec.ValueCodec;
import dev.ordo.sql.executor.Execution;
import dev.ordo.sql.executor.StatementEvents;
import dev.ordo.sql.trace.TracedValue;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive events of foreign keys in their stored encoding, which takes a tenth of the heap of single events. */
final class ForeignKeyEvents implements StatementEvents.Event {
    /** A statement with fewer events keeps them as they are. */
    static final int MIN_PENDING_COUNT = 20_000;

    private static final int BATCH_BYTES = 256 << 10;

    private final List<ForeignKeyLink> links = new ArrayList<>();
    private final ByteWriter events = new ByteWriter();

    /** Adds the arguments of {@link ForeignKeyLink#processEvent} to the last batch of the running statement. */
    static void addEvent(
            ForeignKeyLink link,
            byte @Nullable [] childKey,
            @Nullable Object[] values,
            @Nullable Object @Nullable [] newValues,
            Execution execution) {
        StatementEvents pending = StatementEvents.of(execution);
        ForeignKeyEvents batch;
        if (pending.getLastEvent() instanceof ForeignKeyEvents last
                && last.events.size() < BATCH_BYTES - KeyCodec.MAX_KEY_BYTES) {
            batch = last;
        } else {
            batch = new ForeignKeyEvents();
            pending.addEvent(batch);
        }
        if (!batch.links.contains(link)) {
            batch.links.add(link);
        }
        ByteWriter out = batch.events;
        int initialSize = out.size();
        out.writeVarInt(2 * batch.links.indexOf(link) + (newValues == null ? 0 : 1));
        out.writeSizedBytes(childKey == null ? new byte[0] : childKey);
        encodeValues(values, link.getValueTypes(childKey != null), out);
        if (newValues != null) {
            encodeValues(newValues, link.getValueTypes(false), out);
        }
        execution.chargeMemory(out.size() - initialSize);
    }

    private static void encodeValues(@Nullable Object[] values, List<SqlType> types, ByteWriter out) {
        for (int i = 0; i < values.length; i++) {
            ValueCodec.encode(out, types.get(i), TracedValue.guard(values[i]));
        }
    }

    private static @Nullable Object[] decodeValues(List<SqlType> types, ByteReader in) {
        @Nullable Object[] values = new Object[types.size()];
        Arrays.setAll(values, i -> ValueCodec.decode(in, types.get(i)));
        return values;
    }

    @Override
    public void process(Execution execution) {
        for (ByteReader in = new ByteReader(events.array(), 0, events.size()); in.hasRemaining(); ) {
            execution.chargeRows(1);
            int header = in.readVarInt();
            ForeignKeyLink link = links.get(header / 2);
            byte[] childKey = in.readSizedBytes();
            List<SqlType> types = link.getValueTypes(childKey.length > 0);
            link.processEvent(
                    childKey.length > 0 ? childKey : null,
                    decodeValues(types, in),
                    header % 2 == 0 ? null : decodeValues(types, in),
                    execution);
        }
        execution.chargeMemory(-events.size());
    }
}
