package dev.ordo.sql.catalog;

/** A trigger with its table. */
public record TableTrigger(Table table, Trigger trigger) {}
