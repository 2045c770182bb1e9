package dev.ordo.sql.catalog;

import java.util.List;

/**
 * What the change stream must know of DDL, and cannot read from its writes. An event is reported before the writes that it
 * describes, so a rollback of those writes removes it.
 */
public sealed interface SchemaEvent {
    /** A DDL statement starts. */
    record StatementStart(String commandTag, String text, String roleName, List<String> searchPath)
            implements SchemaEvent {}

    /** The current statement takes effect only when the {@link SchemaChange} with changeOid finishes. */
    record OnlineChangeStart(int changeOid) implements SchemaEvent {}

    /** The {@link SchemaChange} with changeOid finishes. */
    record OnlineChangeEnd(int changeOid) implements SchemaEvent {}

    /** A TRUNCATE empties the tables, including those that it cascades to. */
    record Truncation(List<Integer> tableOids, boolean cascades, boolean restartsIdentity) implements SchemaEvent {}

    /** The writes to newStorageId are copies of rows, until oldStorageId is deleted. */
    record Rewrite(int oldStorageId, int newStorageId) implements SchemaEvent {}

    /** A type change alters stored values of the column. */
    record ConvertedValues(int tableOid, String columnName) implements SchemaEvent {}

    /** The default or the generation of a column changes, in a table or in its partitions. The same statement may have added it. */
    record ChangedValueSource(String columnName) implements SchemaEvent {}

    /** The default or the generation of a new column, in a table and its partitions, has a literal or a conversion to text that depends on the session. */
    record SessionDependentSource(String columnName) implements SchemaEvent {}

    /** The existing rows get values in a new column that another run of the statement would not reproduce. */
    record IrreproducibleValues(int tableOid, String columnName) implements SchemaEvent {}
}
