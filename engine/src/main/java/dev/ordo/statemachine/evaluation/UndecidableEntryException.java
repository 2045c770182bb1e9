package dev.ordo.statemachine.evaluation;

/** Only the code of an earlier release can decide an entry. A site can pass it by copying the rows of one that has. */
public final class UndecidableEntryException extends IllegalStateException {
    public UndecidableEntryException(String message) {
        super(message);
    }
}
