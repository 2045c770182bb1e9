package dev.ordo.sql.type;

/** The supported values of the {@code IntervalStyle} setting. Ordinals are part of the replicated log's format. */
public enum IntervalStyle {
    POSTGRES,
    ISO_8601,
    SQL_STANDARD
}
