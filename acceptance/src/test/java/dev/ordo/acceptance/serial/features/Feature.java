package dev.ordo.acceptance.serial.features;

import java.util.List;

/** A part of the generated workload. To add one, implement this interface and list it in {@link #listFeatures}. */
public interface Feature {
    /** A feature may use the tables of those before it. */
    static List<Feature> listFeatures() {
        return List.of(
                new PlainStatements(),
                new Checkouts(),
                new GeneratedRoutines(),
                new WideRows(),
                new Exclusions(),
                new Partitions(),
                new Subpartitions(),
                new Duplicates(),
                new Merges(),
                new Policies(),
                new Savepoints(),
                new RowLocks(),
                new JobQueues(),
                new Cursors(),
                new RelatedSchemaChanges(),
                new UnrelatedSchemaChanges(),
                new NameResolution(),
                new ConstraintChanges(),
                new EnumChanges(),
                new Privileges(),
                new SetStatements(),
                new EscrowColumns(),
                new TransactionState(),
                new LargeTable());
    }

    /** Returns the statements that create the feature's objects in the current schema, each ending in a semicolon. */
    default String createSchema(Choices choices) {
        return "";
    }

    /** Returns consecutive statements of one transaction, which may contain steps of other features too. */
    List<Statement> createStep(Choices choices);

    /** Returns the relative frequency of this feature's steps. */
    default int getWeight() {
        return 10;
    }
}
