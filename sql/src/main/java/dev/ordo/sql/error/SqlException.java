package dev.ordo.sql.error;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An error that is reported to the client. It is an ordinary result of a statement, so it captures no stack trace.
 * The {@code with} methods set an optional field of the ErrorResponse message and return this exception.
 */
public class SqlException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final SqlState state;
    private String code;
    private int position;
    private @Nullable String detail;
    private @Nullable String hint;
    private @Nullable String context;
    private @Nullable String schemaName;
    private @Nullable String tableName;
    private @Nullable String columnName;
    private @Nullable String constraintName;

    public SqlException(SqlState state, String message) {
        this(state, message, null);
    }

    public SqlException(SqlState state, String message, @Nullable Throwable cause) {
        super(message, cause, false, false);
        this.state = state;
        this.code = state.code();
    }

    /** Creates the 0A000 error "{@code feature} is not supported". */
    public static SqlException unsupported(String feature) {
        return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
    }

    /** Creates a 22023 error. */
    public static SqlException invalidParameter(String message) {
        return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
    }

    /** Creates an error whose message is format with arguments. */
    @FormatMethod
    public static SqlException format(SqlState state, String format, Object... arguments) {
        return new SqlException(state, String.format(Locale.ROOT, format, arguments));
    }

    public SqlState state() {
        return state;
    }

    /** Returns the SQLSTATE to send: that of {@link #state()} unless {@link #withCode} replaced it. */
    public String code() {
        return code;
    }

    /** Returns the primary message, which is never null. */
    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }

    /** Returns the 1-based character position in the statement text, or 0 if there is none. */
    public int position() {
        return position;
    }

    public @Nullable String detail() {
        return detail;
    }

    public @Nullable String hint() {
        return hint;
    }

    public @Nullable String context() {
        return context;
    }

    public @Nullable String schemaName() {
        return schemaName;
    }

    public @Nullable String tableName() {
        return tableName;
    }

    public @Nullable String columnName() {
        return columnName;
    }

    public @Nullable String constraintName() {
        return constraintName;
    }

    /** Sets an application-defined SQLSTATE, as {@code RAISE ... USING ERRCODE} does. */
    public SqlException withCode(String code) {
        this.code = code;
        return this;
    }

    /** Sets the 1-based character position in the statement text. */
    public SqlException withPosition(int position) {
        this.position = position;
        return this;
    }

    public SqlException withDetail(@Nullable String detail) {
        this.detail = detail;
        return this;
    }

    public SqlException withHint(@Nullable String hint) {
        this.hint = hint;
        return this;
    }

    public SqlException withContext(@Nullable String context) {
        this.context = context;
        return this;
    }

    public SqlException withSchema(@Nullable String schemaName) {
        this.schemaName = schemaName;
        return this;
    }

    public SqlException withTable(@Nullable String tableName) {
        this.tableName = tableName;
        return this;
    }

    public SqlException withColumn(@Nullable String columnName) {
        this.columnName = columnName;
        return this;
    }

    public SqlException withConstraint(@Nullable String constraintName) {
        this.constraintName = constraintName;
        return this;
    }

    /** Returns the total length of the message and of the other text fields. */
    public long getTextLength() {
        return Stream.of(getMessage(), detail, hint, context, schemaName, tableName, columnName, constraintName)
                .mapToLong(text -> text == null ? 0 : text.length())
                .sum();
    }

    /** Returns whether the error says nothing about the statement or its data, as a cancellation or a lack of memory does. */
    public boolean isTransient() {
        return Set.of("40", "53", "57", "58", "XX").contains(code().substring(0, 2));
    }

    /** Returns false for an error that only a running plan raises. Another may be that an object does not exist. */
    public boolean mayDependOnAnyObject() {
        return !code().startsWith("23") && !code().startsWith("P0");
    }
}
