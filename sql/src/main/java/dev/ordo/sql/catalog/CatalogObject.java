package dev.ordo.sql.catalog;

/** An object that the catalog stores under its own key. */
public sealed interface CatalogObject permits SchemaObject, Schema, Role, Comment, Publication, SchemaChange {
    /** Returns the identifier, which is unique among all kinds of object and is never reused. */
    int oid();
}
