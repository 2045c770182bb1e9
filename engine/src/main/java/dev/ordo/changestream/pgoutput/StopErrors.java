package dev.ordo.changestream.pgoutput;

import com.google.common.collect.Iterables;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Lsns;
import java.util.Collections;
import java.util.List;

/** The errors with which a stream ends at a {@link StreamRecord.Stop}. */
final class StopErrors {
    private static final int MAX_LISTED_REASON_COUNT = 100;

    private StopErrors() {}

    /** Throws 55000 if stop, the record at position, has a reason that concerns one of publicationNames. */
    static void throwIfConcerned(
            StreamRecord.Stop stop, List<String> publicationNames, String slotName, long position) {
        List<String> descriptions = stop.reasons().stream()
                .filter(reason -> !Collections.disjoint(reason.publicationNames(), publicationNames))
                .map(StreamRecord.Stop.Reason::description)
                .toList();
        if (descriptions.isEmpty()) {
            return;
        }
        String detail = String.join("\n", Iterables.limit(descriptions, MAX_LISTED_REASON_COUNT));
        if (descriptions.size() > MAX_LISTED_REASON_COUNT) {
            detail += "\nFurther reasons are omitted: reasonCount=" + descriptions.size();
        }
        String remedy = stop.needsCopy()
                ? "One transaction has changed these tables before and after that DDL, or their changes were not published meanwhile,"
                        + " so copy them to the subscriber again."
                : "Run that DDL at the subscriber now, unless its initial copy of these tables is unfinished (srsubstate <> 'r' in"
                        + " pg_subscription_rel), and refresh its publications if it gets a new table."
                        + " If that copy is unfinished, or the DDL has already run there or gives other values, copy these tables again.";
        throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "replication slot \"%s\" has stopped at %s, at DDL that its subscriber cannot follow by itself"
                                .formatted(slotName, Lsns.format(position)))
                .withDetail(detail)
                .withHint("%s Resume the slot with SELECT ordo_resume_slot('%s', '%s') at any site."
                        .formatted(remedy, slotName, Lsns.format(position)));
    }
}
