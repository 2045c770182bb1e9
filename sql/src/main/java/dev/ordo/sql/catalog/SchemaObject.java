package dev.ordo.sql.catalog;

import java.util.List;

/** A catalog object that belongs to a schema. */
public sealed interface SchemaObject extends CatalogObject permits Relation, EnumDefinition, Routine {
    /** Returns the schema, owner and privileges. */
    ObjectHeader header();

    /** Returns a copy with another header. */
    SchemaObject withHeader(ObjectHeader header);

    @Override
    default int oid() {
        return header().oid();
    }

    /** Returns the name, without the schema. */
    default String name() {
        return header().name();
    }

    /** Returns the oid of the object's schema. */
    default int schemaOid() {
        return header().schemaOid();
    }

    /** Returns all bound trees in the definition. */
    default List<StoredTree> listTrees() {
        return List.of();
    }
}
