package dev.ordo.sql.executor;

/** Observes the rows that a part of a plan charges, and can abandon that part. */
@FunctionalInterface
public interface RowMonitor {
    /** Unwinds the operators that monitor observes. Nothing else catches it, and it leaves no partial result in a cache. */
    final class AbandonedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final transient RowMonitor monitor;

        public AbandonedException(RowMonitor monitor) {
            super(null, null, false, false);
            this.monitor = monitor;
        }

        @SuppressWarnings("ReferenceEquality")
        public void rethrowUnlessFrom(RowMonitor expected) {
            if (monitor != expected) {
                throw this;
            }
        }
    }

    void addRows(int rowCount);
}
