package dev.ordo.changestream.recording;

import com.google.common.base.Ascii;
import dev.ordo.changestream.capture.CapturedTables;
import dev.ordo.changestream.log.RecordFragments;
import dev.ordo.changestream.log.StreamRecord;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Publication;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Places the {@link StreamRecord.Stop} of a transaction with {@link Hazard}s. A subscriber can change its schema only between
 * transactions. It must do so after the changes that precede a hazard of their table, and before those that follow one.
 */
final class StopPlanner {
    private static final int MAX_STATEMENT_LENGTH = 200;

    private record Cause(String description, List<Publication> publications) {}

    private final CapturedTables initialTables;
    private final List<Cause> causes = new ArrayList<>();
    private final Set<Integer> changedOids = new HashSet<>();
    private final Set<Integer> affectedOids = new HashSet<>();
    private String statementText = "";
    private boolean hasChangeBeforeHazard;
    private boolean hasChangeAfterHazard;
    private boolean hasMissedChanges;

    StopPlanner(CapturedTables initialTables) {
        this.initialTables = initialTables;
    }

    void beginStatement(String text) {
        statementText = Ascii.truncate(text.strip(), MAX_STATEMENT_LENGTH, "...");
    }

    /** Call it for each change of rows and each truncation. */
    void addChange(int tableOid) {
        changedOids.add(tableOid);
        hasChangeAfterHazard |= affectedOids.contains(tableOid);
    }

    void addHazard(Hazard hazard, Catalog catalog) {
        int oid = hazard.getTableOid();
        if (hazard.formerTableOid() == 0 && initialTables.findTable(oid) == null && !changedOids.contains(oid)) {
            return; // No subscriber has a row of this table yet.
        }
        for (int affectedOid : List.of(oid, hazard.formerTableOid())) {
            affectedOids.add(affectedOid);
            hasChangeBeforeHazard |= changedOids.contains(affectedOid);
        }
        hasMissedChanges |= hazard.formerTableOid() == oid;
        causes.add(new Cause(
                hazard.description() + ", after: " + statementText,
                hazard.publicationNames().stream()
                        .sorted()
                        .map(name -> Publication.getByName(catalog, name))
                        .toList()));
    }

    /** Adds the stop to the writes of transaction, if it has a hazard. */
    void writeStop(KeyValueTransaction transaction, Catalog finalCatalog) {
        if (causes.isEmpty()) {
            return;
        }
        RecordFragments.Writer out = new RecordFragments.Writer(
                transaction,
                hasChangeBeforeHazard && !hasChangeAfterHazard
                        ? RecordFragments.Section.AFTER_COMMIT
                        : RecordFragments.Section.BEFORE_CHANGES);
        out.addRecord(Memberships.describePublications(finalCatalog)); // A concurrent transaction may rename one.
        out.addRecord(new StreamRecord.Stop(
                causes.stream()
                        .map(cause ->
                                new StreamRecord.Stop.Reason(cause.description(), listFinalNames(cause, finalCatalog)))
                        .toList(),
                hasMissedChanges || (hasChangeBeforeHazard && hasChangeAfterHazard)));
        out.finishSection();
    }

    private static List<String> listFinalNames(Cause cause, Catalog finalCatalog) {
        return cause.publications().stream()
                .map(publication -> finalCatalog.findObject(publication.oid()) instanceof Publication last
                        ? last.name()
                        : publication.name())
                .toList();
    }
}
