package dev.ordo.transaction.readset;

import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogVersion;
import dev.ordo.sql.catalog.EnumDefinition;
import dev.ordo.sql.catalog.ObjectNames;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.EnumLabel;
import dev.ordo.sql.type.SqlType;
import dev.ordo.transaction.participant.Participants;
import dev.ordo.transaction.participant.TransactionParticipant;
import dev.ordo.transaction.record.RecordedStep;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The names that a transaction has resolved outside its statements, as for a regclass parameter or result. Each is a repeatable read
 * of a name and its object: it holds in any catalog that gives the same result, so it survives a move of the snapshot and a
 * re-execution. A rollback to a savepoint keeps it, because the client has seen the result.
 */
public final class NameLookups implements TransactionParticipant {
    private static final String STEP_REASON = "it certifies the names in parameters";

    /** Further lookups hold only in the catalog in which they were made. */
    private static final int MAX_LOOKUP_COUNT = 1000;

    private static final int MAX_NAME_LENGTH = 1000;

    /** A function of the catalog. Equal lookups have equal results in one catalog. */
    public sealed interface Lookup {
        /** Returns what the name denotes, or throws a {@link SqlException}. */
        Object resolve(Catalog catalog);
    }

    /** The input of a reg type. */
    public record ObjectLookup(SqlType regType, String name, List<String> searchPath) implements Lookup {
        @Override
        public Long resolve(Catalog catalog) {
            return new ObjectNames(catalog.withoutPendingMembers(), searchPath).resolveOid(regType, name);
        }
    }

    /** The output of a reg type. */
    public record ObjectNameLookup(SqlType regType, long oid, List<String> searchPath) implements Lookup {
        @Override
        public Optional<String> resolve(Catalog catalog) {
            return Optional.ofNullable(new ObjectNames(catalog, searchPath).findName(regType, oid));
        }
    }

    /** The type of a parameter of PREPARE. */
    public record TypeLookup(TypeName name, List<String> searchPath) implements Lookup {
        @Override
        public Integer resolve(Catalog catalog) {
            return catalog.getType(name, searchPath).oid();
        }
    }

    /** The labels of an enum type, among which that of a parameter was not found. */
    public record LabelLookup(int typeOid) implements Lookup {
        @Override
        public List<EnumLabel> resolve(Catalog catalog) {
            return catalog.findObject(typeOid) instanceof EnumDefinition definition ? definition.labels() : List.of();
        }
    }

    private record VersionLookup() implements Lookup {
        @Override
        public CatalogVersion resolve(Catalog catalog) {
            return catalog.getVersion();
        }
    }

    private record Result(Lookup lookup, Object value) {
        static Result compute(Lookup lookup, Catalog catalog) {
            try {
                return new Result(lookup, lookup.resolve(catalog));
            } catch (SqlException e) {
                return new Result(lookup, e.state());
            }
        }
    }

    private final Set<Result> results = new HashSet<>();

    /** A catalog in which all results are known to hold. */
    private @Nullable CatalogVersion checkedVersion;

    public static NameLookups of(Participants participants) {
        NameLookups lookups = participants.find(NameLookups.class);
        return lookups != null ? lookups : participants.add(new NameLookups());
    }

    /** Makes transaction, whose own changes catalog has, depend on the result of lookup in it. */
    public static void trackLookup(Lookup lookup, Catalog catalog, RecordingTransaction transaction) {
        var _ = Result.compute(
                lookup, transaction.usedCatalog.getCatalogLookups().trackCatalog(catalog));
    }

    /** Records the result of lookup in catalog, a committed one. */
    public void recordLookup(Lookup lookup, Catalog catalog) {
        boolean isTooLarge = results.size() >= MAX_LOOKUP_COUNT
                || (lookup instanceof ObjectLookup object && object.name.length() > MAX_NAME_LENGTH);
        if (results.add(Result.compute(isTooLarge ? new VersionLookup() : lookup, catalog))
                && !catalog.getVersion().equals(checkedVersion)) {
            checkedVersion = results.size() == 1 ? catalog.getVersion() : null;
        }
    }

    /** Throws 40001 unless all results hold in the snapshot of transaction. */
    public void checkResults(RecordingTransaction transaction) {
        Catalog catalog = transaction.loadCommittedCatalog();
        if (!catalog.getVersion().equals(checkedVersion)
                && !results.stream().allMatch(result -> result.equals(Result.compute(result.lookup, catalog)))) {
            throw new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access: a name in a parameter or a result denotes another object after a schema change")
                    .withHint("Retry the transaction.");
        }
        checkedVersion = catalog.getVersion();
    }

    /** As {@link #checkResults}, and adds a last step whose reads change with any of the results. */
    public void addCertifiedStep(RecordingTransaction transaction) {
        checkResults(transaction);
        Catalog catalog = transaction.database.loadCatalog(transaction);
        for (Result result : results) {
            if (CatalogUse.isSupported(transaction) && !(result.lookup instanceof VersionLookup)) {
                trackLookup(result.lookup, catalog, transaction);
            } else if (result.value instanceof Long oid) {
                TableIndex index = catalog.findIndex(oid.intValue());
                transaction.usedCatalog.recordObjectUse(
                        List.of(index != null ? index.table().oid() : oid.intValue()));
            } else if (result.value instanceof SqlState || result.lookup instanceof VersionLookup) {
                transaction.usedCatalog.recordWholeCatalogRead(); // No key stands for the absence of a name.
            }
        }
        transaction.endStep(null, STEP_REASON);
    }

    /** Returns whether step is that of {@link #addCertifiedStep}, which each commit adds anew. */
    public static boolean isCertifiedStep(RecordedStep step) {
        return STEP_REASON.equals(step.nonReplayableReason());
    }
}
