package dev.ordo.sql.trace;

import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.KeyCodec;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes a key or the value of an index entry, and tells the trace which of its parts stem from traced values. */
public final class KeyWriter {
    private final ByteWriter out = new ByteWriter(40);
    private List<Splice> splices = List.of();

    public KeyWriter writeBytes(byte[] bytes) {
        out.writeBytes(bytes);
        return this;
    }

    public KeyWriter writeVarInt(int value) {
        out.writeVarInt(value);
        return this;
    }

    /** Appends one key column, whose value may be traced. */
    public void writeValue(SqlType type, @Nullable Object value, boolean isDescending, boolean isNullsFirst) {
        int offset = out.size();
        KeyCodec.encode(out, type, TracedValue.unwrap(value), isDescending, isNullsFirst);
        if (value instanceof TracedValue && TracedValue.toNode(value, type) instanceof TracedValue node) {
            addSplice(new Splice(offset, out.size() - offset, node, type, isDescending, false));
        }
    }

    /** Appends key from start on. hasFixedLength says whether the caller stores the length of that part too. */
    public void writeSuffix(byte[] key, int start, boolean hasFixedLength, @Nullable StatementTrace trace) {
        for (Splice part : trace == null ? List.<Splice>of() : trace.getSplices(key)) {
            addSplice(new Splice(
                    out.size() + part.offset() - start,
                    part.length(),
                    part.value(),
                    part.type(),
                    part.isDescending(),
                    hasFixedLength));
        }
        out.writeBytes(key, start, key.length - start);
    }

    private void addSplice(Splice splice) {
        splices = splices.isEmpty() ? new ArrayList<>(2) : splices;
        splices.add(splice);
    }

    public int getSize() {
        return out.size();
    }

    /** Returns the bytes. The trace recognizes this very array, so the caller must not copy or decode it without a guard. */
    public byte[] toByteArray() {
        byte[] bytes = out.toByteArray();
        if (!splices.isEmpty()) {
            splices.getFirst().value().trace.addSplices(bytes, splices);
        }
        return bytes;
    }
}
