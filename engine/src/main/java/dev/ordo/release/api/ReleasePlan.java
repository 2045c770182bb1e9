package dev.ordo.release.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One execution of a statement by the previous release. Parameters and rows hold portable values. */
public interface ReleasePlan {
    interface Rows {
        @Nullable
        Object @Nullable [] nextRow();

        long getRowCount();

        String getCommandTag();

        void close();
    }

    List<PortableColumn> getColumns();

    Rows execute(@Nullable Object[] parameters);

    /** Executes a query that reads its tables through reader. */
    Rows openCursor(@Nullable Object[] parameters, HostTransaction reader);
}
