package dev.ordo.storage;

/** A cursor that keeps its current row in a {@link RowBuffer}. */
public abstract class BufferedCursor implements Cursor {
    /** Returns the current row, which is valid until the next step. */
    public abstract RowBuffer getRowBuffer();

    @Override
    public final byte[] getKey() {
        return getRowBuffer().getKey();
    }

    @Override
    public final byte[] getValue() {
        return getRowBuffer().getValue();
    }

    @Override
    public final byte[] getKeyBuffer() {
        return getRowBuffer().getKeyBuffer();
    }

    @Override
    public final int getKeyLength() {
        return getRowBuffer().getKeyLength();
    }

    @Override
    public final byte[] getValueBuffer() {
        return getRowBuffer().getValueBuffer();
    }

    @Override
    public final int getValueLength() {
        return getRowBuffer().getValueLength();
    }

    @Override
    public final long getSeqno() {
        return getRowBuffer().seqno;
    }
}
