package dev.ordo.statemachine.version;

/**
 * All version gates. Each constant is the first cluster version at which its feature takes effect.
 *
 * <p>A cluster reaches a version only when all its sites support it. Until then, earlier releases must be able to apply all
 * that a site sends, and to open all that it stores.
 */
public final class ClusterVersion {
    /** The version that this release implements. A new cluster starts at it. */
    public static final int SUPPORTED = 6;

    // Release 0.1.0.
    public static final int LEASE_UPTIME = 2;
    public static final int PROGRESS_REQUESTS = 2;

    // Release 0.2.0.
    /** A cluster rises to this version without a command, because the releases up to it expect that. */
    public static final int EXPLICIT_FINALIZATION = 3;

    public static final int CAPTURED_MODES = 3;
    public static final int CAPTURED_SETTINGS = 3;
    public static final int CATALOG_READS = 3;

    /** The guards of a commit, lock queues and request filters. */
    public static final int COMMIT_GUARDS = 3;

    public static final int HEAP_DECLARATIONS = 3;

    public static final int REPLICAS = 3;
    public static final int REPLICATION_SLOTS = 3;
    public static final int TABLE_WATCHES = 3;
    public static final int VALUE_COMPRESSION = 3;

    // Release 0.3.0.
    /** Its corrections of sequences, row claims, result digests, the change stream and clean stops. */
    public static final int CORRECTIONS = 4;

    // Release 0.4.0.
    /** This release's SQL engine evaluates entries. Below it, that of release 0.3.0 does. */
    public static final int CURRENT_SQL = 5;

    public static final int COMMIT_SECTIONS = 5;
    public static final int BOUND_DEFINITIONS = 5;

    /** An origin records the change stream of its DDL, and marks the updates that move a row. */
    public static final int RECORDED_COMMITS = 5;
    /** A request id ends with its transaction, and only a write uses it up. */
    public static final int TRANSACTION_REQUEST_IDS = 5;

    public static final int GENERATED_REQUEST_IDS = 5;
    public static final int TIMED_REQUEST_IDS = 5;
    public static final int IDENTITY_WITHOUT_ADDRESS = 5;
    public static final int ROW_CHECKSUMS = 5;
    public static final int COMMIT_CHAINS = 5;
    public static final int DIRECT_FLUSH = 5;
    public static final int HEX_PACKING = 5;

    /** A commit waits only for the short lease of its client's other sites, and asks a late one to hold that client's reads. */
    public static final int SHORT_LEASES = 5;

    /** Configurations have regions, standbys and takeovers. */
    public static final int REGIONS = 5;

    /** Locking clauses reserve their rows, and commits are checked against those locks. */
    public static final int ROW_LOCKS = 5;

    /** The catalog is certified by object, and sites reserve the ids of new objects. */
    public static final int CATALOG_CERTIFICATION = 5;

    /** A step may carry its trace. */
    public static final int PARTIAL_REPLAY = 5;

    /** An update omits the large columns that it keeps. */
    public static final int ROW_DELTAS = 5;
    /** Each site computes indexes, validations and rewrites from its own rows. */
    public static final int BUILDS = 5;

    // Release 0.5.0.
    /** Its corrections of outcomes. Package {@code sql} reads this gate as {@code Catalog.hasVersion5Semantics}. */
    public static final int SECOND_CORRECTIONS = 6;

    private ClusterVersion() {}
}
