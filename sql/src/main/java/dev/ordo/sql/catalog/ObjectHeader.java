package dev.ordo.sql.catalog;

import java.util.List;

/** The attributes that all objects in a schema have. */
public record ObjectHeader(int oid, int schemaOid, String name, int ownerOid, List<Grant> grants) {
    public ObjectHeader withName(String newName) {
        return new ObjectHeader(oid, schemaOid, newName, ownerOid, grants);
    }

    public ObjectHeader withSchema(int newSchemaOid) {
        return new ObjectHeader(oid, newSchemaOid, name, ownerOid, grants);
    }

    /** The former owner keeps no privilege: those granted to it were part of its ownership. */
    public ObjectHeader withOwner(int newOwnerOid) {
        return new ObjectHeader(oid, schemaOid, name, newOwnerOid, Grant.removeGrantee(grants, ownerOid));
    }

    public ObjectHeader withGrants(List<Grant> newGrants) {
        return new ObjectHeader(oid, schemaOid, name, ownerOid, newGrants);
    }
}
