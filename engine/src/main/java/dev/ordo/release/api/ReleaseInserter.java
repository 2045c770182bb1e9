package dev.ordo.release.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The previous release's insert path for the rows of a COPY, which hold portable values. */
public interface ReleaseInserter {
    List<PortableColumn> getColumns();

    int getTableOid();

    long getHeldBytes();

    /** Returns false if a trigger has skipped the row. */
    boolean insertRow(@Nullable Object[] values);

    void finish();
}
