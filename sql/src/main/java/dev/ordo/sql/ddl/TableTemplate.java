package dev.ordo.sql.ddl;

import dev.ordo.sql.ast.LikeClause;
import dev.ordo.sql.ast.SequenceOption;
import dev.ordo.sql.catalog.CheckConstraint;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Comment;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SystemRelation;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableMember;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.util.List;

/** The relation that a LIKE clause names, whose definition a new table copies. */
record TableTemplate(DdlContext context, LikeClause clause, Relation source) {
    static TableTemplate resolve(DdlContext context, LikeClause clause) {
        Relation source = context.getRelation(clause.source());
        if (source instanceof Sequence) {
            throw SqlException.format(
                    SqlState.WRONG_OBJECT_TYPE, "relation \"%s\" is invalid in LIKE clause", source.name());
        }
        if (source instanceof SystemRelation) {
            throw SqlException.unsupported("LIKE with the system relation " + source.name());
        }
        context.access.checkSchemaUsage(source);
        context.access.checkPrivilege(source, Privilege.SELECT);
        return new TableTemplate(context, clause, source);
    }

    /** Appends the columns of source, without their defaults, to columns. */
    void addPlainColumns(List<Column> columns) {
        for (Column column : source.columns()) {
            columns.add(
                    Column.of(columns.size() + 1, column.name(), column.type()).withNotNull(column.notNull()));
        }
    }

    /** Copies the defaults, identities, generations and comments of the columns. */
    void copyColumnProperties(int tableOid) {
        for (Column column : source.columns()) {
            if (column.identity() != Column.Identity.NONE) {
                copyIdentity(column, context.getTable(tableOid));
            } else if (source instanceof Table sourceTable
                    && clause.includes(
                            column.generation() != null
                                    ? LikeClause.Property.GENERATED
                                    : LikeClause.Property.DEFAULTS)) {
                new InheritedColumns(context).copyValueSource(sourceTable, column, tableOid);
            }
            copyComment(
                    source.oid(),
                    column.id(),
                    tableOid,
                    context.getTable(tableOid).getColumn(column.name()).id());
        }
    }

    private void copyIdentity(Column column, Table table) {
        if (clause.includes(LikeClause.Property.IDENTITY)) {
            Sequence sequence = context.getCatalog()
                    .findIdentitySequence(source.oid(), column.id())
                    .orElseThrow();
            new ColumnCommands(context)
                    .attachSequence(
                            table,
                            table.getColumn(column.name()),
                            column.identity(),
                            List.of(
                                    new SequenceOption.Start(sequence.start()),
                                            new SequenceOption.Increment(sequence.increment()),
                                    new SequenceOption.MinValue(sequence.minValue()),
                                            new SequenceOption.MaxValue(sequence.maxValue()),
                                    new SequenceOption.Cache(sequence.cacheSize()),
                                            new SequenceOption.Cycle(sequence.isCyclic())));
        }
    }

    /** Copies the checks and indexes, except those of an unfinished online change. */
    void copyMembers(int tableOid) {
        if (!(source instanceof Table)) {
            return;
        }
        Table sourceTable = context.getCatalog().withoutPendingMembers().getTable(source.oid());
        if (clause.includes(LikeClause.Property.CONSTRAINTS)) {
            sourceTable.checks().forEach(check -> copyMember(sourceTable, check, context.getTable(tableOid)));
        }
        if (clause.includes(LikeClause.Property.INDEXES)) {
            sourceTable.indexes().forEach(index -> copyMember(sourceTable, index, context.getTable(tableOid)));
        }
    }

    private void copyMember(Table sourceTable, TableMember member, Table table) {
        if (member instanceof CheckConstraint) {
            ConstraintCommands.checkConstraintName(table, member.name());
        }
        TableMember copy = new InheritedMembers(context).copyMember(sourceTable, member, table);
        new ConstraintCommands(context).addMember(table, copy, true);
        copyComment(member.oid(), 0, copy.oid(), 0);
    }

    private void copyComment(int sourceOid, int sourceColumnId, int objectOid, int columnId) {
        Comment comment = clause.includes(LikeClause.Property.COMMENTS)
                ? context.getCatalog().findComment(sourceOid, sourceColumnId)
                : null;
        if (comment != null) {
            context.editor.put(new Comment(context.editor.allocateOid(), objectOid, columnId, comment.text()));
        }
    }
}
