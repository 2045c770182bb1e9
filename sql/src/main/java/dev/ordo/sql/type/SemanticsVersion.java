package dev.ordo.sql.type;

/**
 * The cluster versions at which the outcome of some statement changed. Replay follows the version that all sites
 * implement, so that releases decide alike during a rolling upgrade. A first execution follows the latest.
 */
public final class SemanticsVersion {
    /** Expressions and constant folding have a work budget, and results reserve memory while they grow. */
    public static final int WORK_BUDGET = 2;

    /** SCHEMA CHANGE CANCEL refuses an unknown id, and the catalog can hold a staged load. */
    public static final int STAGED_LOAD = 2;

    /**
     * The row of a relation is null where an outer join has extended it, and compares as a record, not field by field.
     * Volatile aggregates are not shared, and WITH RECURSIVE refuses a reference to a later query.
     */
    public static final int WHOLE_ROW_VALUES = 2;

    public static final int LATEST = 2;

    private SemanticsVersion() {}
}
