package dev.ordo.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A column.
 *
 * @param id counted from 1 within the relation; stable, and not reused after DROP COLUMN
 * @param defaultValue for an identity or serial column, a call of nextval
 * @param generation the expression of a stored generated column
 * @param missingValue in text format, the value of the column in rows stored before ADD COLUMN;
 *     null for NULL
 * @param escrow null unless it is an escrow column
 * @param hasConvertedValues whether rows may hold values that generation has computed for an earlier type
 * @param isUnvalidated whether generation stems from SET EXPRESSION, so that older rows may hold any value
 */
public record Column(
        int id,
        String name,
        SqlType type,
        boolean notNull,
        @Nullable StoredTree defaultValue,
        @Nullable StoredTree generation,
        Identity identity,
        @Nullable String missingValue,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Escrow escrow,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasConvertedValues,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isUnvalidated) {
    /** The kinds of column whose received values are not certified. */
    public enum Escrow {
        /** A counter that must have a CHECK constraint. */
        CHECKED,
        UNCHECKED,
        /** No counter: the last write in the order sets its value. */
        OVERWRITE;

        /** Returns the element of {@code pg_attribute.attoptions}. */
        public String formatOption() {
            return switch (this) {
                case CHECKED -> "escrow=true";
                case UNCHECKED -> "escrow=unchecked";
                case OVERWRITE -> "escrow=overwrite";
            };
        }
    }

    /** Returns whether a write after a read adds its difference. */
    public boolean addsDifferences() {
        return escrow != null && escrow != Escrow.OVERWRITE;
    }

    /** Whether a column is an identity column, and of which kind. */
    public enum Identity {
        NONE,
        ALWAYS,
        BY_DEFAULT
    }

    /** The names of PostgreSQL's system columns. */
    public static final Set<String> SYSTEM_NAMES = Set.of("ctid", "xmin", "xmax", "cmin", "cmax", "tableoid");

    /** Creates a nullable column without a default. */
    public static Column of(int id, String name, SqlType type) {
        return new Column(id, name, type, false, null, null, Identity.NONE, null, null, false, false);
    }

    /** Creates the error for a statement that gives this column a value. */
    public SqlException createGeneratedAlwaysError() {
        return new SqlException(
                        SqlState.GENERATED_ALWAYS, "cannot assign a non-DEFAULT value to column \"" + name + "\"")
                .withDetail("Column \"" + name + "\" is defined as GENERATED ALWAYS.");
    }

    public Column withName(String newName) {
        return new Column(
                id,
                newName,
                type,
                notNull,
                defaultValue,
                generation,
                identity,
                missingValue,
                escrow,
                hasConvertedValues,
                isUnvalidated);
    }

    public Column withType(SqlType newType) {
        return new Column(
                id,
                name,
                newType,
                notNull,
                defaultValue,
                generation,
                identity,
                missingValue,
                escrow,
                hasConvertedValues,
                isUnvalidated);
    }

    public Column withNotNull(boolean newNotNull) {
        return new Column(
                id,
                name,
                type,
                newNotNull,
                defaultValue,
                generation,
                identity,
                missingValue,
                escrow,
                hasConvertedValues,
                isUnvalidated);
    }

    public Column withDefault(@Nullable StoredTree newDefault, Identity newIdentity) {
        return new Column(
                id,
                name,
                type,
                notNull,
                newDefault,
                generation,
                newIdentity,
                missingValue,
                escrow,
                hasConvertedValues,
                isUnvalidated);
    }

    public Column withGeneration(@Nullable StoredTree newGeneration) {
        return new Column(
                id,
                name,
                type,
                notNull,
                defaultValue,
                newGeneration,
                identity,
                missingValue,
                escrow,
                hasConvertedValues && newGeneration != null,
                isUnvalidated && newGeneration != null);
    }

    public Column withMissingValue(@Nullable String newMissingValue) {
        return new Column(
                id,
                name,
                type,
                notNull,
                defaultValue,
                generation,
                identity,
                newMissingValue,
                escrow,
                hasConvertedValues,
                isUnvalidated);
    }

    public Column withEscrow(@Nullable Escrow newEscrow) {
        return new Column(
                id,
                name,
                type,
                notNull,
                defaultValue,
                generation,
                identity,
                missingValue,
                newEscrow,
                hasConvertedValues,
                isUnvalidated);
    }

    public Column withConvertedValues(boolean isConverted) {
        return new Column(
                id,
                name,
                type,
                notNull,
                defaultValue,
                generation,
                identity,
                missingValue,
                escrow,
                isConverted,
                isUnvalidated);
    }

    public Column withUnvalidated(boolean newIsUnvalidated) {
        return new Column(
                id,
                name,
                type,
                notNull,
                defaultValue,
                generation,
                identity,
                missingValue,
                escrow,
                hasConvertedValues,
                newIsUnvalidated);
    }

    /** Returns whether a migration may have left rows whose value differs from that of generation. */
    public boolean mayHaveOtherValues() {
        return hasConvertedValues || isUnvalidated;
    }
}
