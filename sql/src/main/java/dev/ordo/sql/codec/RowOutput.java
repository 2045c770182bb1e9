package dev.ordo.sql.codec;

import dev.ordo.sql.type.ValueContext;

/** Takes the rows of a result as fields of the {@link WireFormat}, and supplies the settings that format them. */
public interface RowOutput extends ValueContext {
    boolean isBinary(int columnIndex);

    /** Returns the buffer to which the caller appends the row's fields before {@link #endRow}. */
    ByteWriter beginRow(int columnCount);

    void endRow();
}
