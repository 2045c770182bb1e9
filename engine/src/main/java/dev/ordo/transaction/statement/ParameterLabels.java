package dev.ordo.transaction.statement;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.statemachine.message.Invocation;
import dev.ordo.transaction.record.RecordingTransaction;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The enum labels of one connection's bound parameters. Bind turns a label into a sort key, which may have another label in the
 * snapshot of Execute, of a retry or of a re-execution.
 */
public final class ParameterLabels {
    /** An array is compared by identity, and its entry lasts as long as a portal or a transaction can execute it. */
    private final Map<Object, Long> digestsByParameters = new WeakHashMap<>(1);

    public ParameterLabels() {}

    public static boolean hasEnum(List<SqlType> types) {
        for (int index = 0; index < types.size(); index++) {
            if (types.get(index).scalarType().kind() == TypeKind.ENUM) {
                return true;
            }
        }
        return false;
    }

    /** Notes that parameters were decoded with the labels of catalog. */
    public void recordLabels(List<SqlType> types, @Nullable Object[] parameters, Catalog catalog) {
        digestsByParameters.put(parameters, computeDigest(types, parameters, catalog));
    }

    /** Returns the digest of the labels of parameters in catalog. Throws 40001 if another transaction has renamed one since Bind. */
    long checkLabels(
            List<SqlType> types, @Nullable Object[] parameters, Catalog catalog, RecordingTransaction transaction) {
        long digest = computeDigest(types, parameters, catalog);
        long boundDigest = digestsByParameters.getOrDefault(parameters, digest);
        if (boundDigest != digest
                && boundDigest != computeDigest(types, parameters, transaction.loadCommittedCatalog())) {
            throw new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access: the enum label of a parameter has been renamed")
                    .withHint("Retry the transaction.");
        }
        return digest;
    }

    private static long computeDigest(List<SqlType> types, @Nullable Object[] parameters, Catalog catalog) {
        return Invocation.computeLabelDigest(
                types.stream().map(type -> refreshType(type, catalog)).toList(), parameters);
    }

    /** Returns text, which has no labels, for an enum type that is not in catalog. */
    private static SqlType refreshType(SqlType type, Catalog catalog) {
        if (type.scalarType().kind() != TypeKind.ENUM) {
            return type;
        }
        SqlType current = catalog.findType(type.scalarType().oid());
        return current == null || current.kind() != TypeKind.ENUM
                ? Types.TEXT
                : type.isArray() ? current.arrayType() : current;
    }
}
