package dev.ordo.release.api;

/** The fields of a result column. */
public record PortableColumn(String name, PortableType type, int tableOid, int columnId, int scanId) {}
