package dev.ordo.sql.catalog;

/** An index with its table. */
public record TableIndex(Table table, Index index) {}
