package dev.ordo.transaction.participant;

/**
 * The position to which a {@link TransactionParticipant} rolls back.
 *
 * @param stepCount the number of steps that remain
 * @param mark what the participant's {@link TransactionParticipant#createSavepoint} returned, or 0 if it was created later
 */
public record Savepoint(int stepCount, int mark) {}
