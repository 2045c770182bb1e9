package dev.ordo.sql.function;

/** On what the result of a function depends. */
public enum Volatility {
    /** Only on the arguments: a plan may hold the result as a constant. */
    IMMUTABLE,
    /** Also on state that is fixed during one statement. */
    STABLE,
    /** On anything: every call is evaluated. */
    VOLATILE
}
