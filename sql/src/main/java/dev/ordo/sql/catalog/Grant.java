package dev.ordo.sql.catalog;

/** One privilege that a role, or {@link Role#PUBLIC_OID}, has on an object. */
public record Grant(int granteeOid, Privilege privilege) {}
