package dev.ordo.sql.ast;

import org.jspecify.annotations.Nullable;

/** One option of a sequence or identity column. */
public sealed interface SequenceOption {
    /** AS type. */
    record DataType(TypeName type) implements SequenceOption {}

    /** INCREMENT BY. */
    record Increment(long value) implements SequenceOption {}

    /** MINVALUE; a null {@code value} is NO MINVALUE. */
    record MinValue(@Nullable Long value) implements SequenceOption {}

    /** MAXVALUE; a null {@code value} is NO MAXVALUE. */
    record MaxValue(@Nullable Long value) implements SequenceOption {}

    /** START WITH. */
    record Start(long value) implements SequenceOption {}

    /** RESTART; a null {@code value} is the start value. */
    record Restart(@Nullable Long value) implements SequenceOption {}

    /** CACHE. */
    record Cache(long value) implements SequenceOption {}

    /** CYCLE or NO CYCLE. */
    record Cycle(boolean value) implements SequenceOption {}

    /** OWNED BY; a null {@code column} is NONE. */
    record OwnedBy(@Nullable ObjectName column) implements SequenceOption {}

    /** SEQUENCE NAME, for an identity column. */
    record Name(QualifiedName name) implements SequenceOption {}
}
