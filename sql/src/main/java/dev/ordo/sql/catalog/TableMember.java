package dev.ordo.sql.catalog;

/** An index or a constraint. It has an oid, but is stored as a part of its table. */
public sealed interface TableMember permits Index, CheckConstraint, ForeignKey {
    int oid();

    String name();

    TableMember withName(String newName);
}
