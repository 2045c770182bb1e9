package dev.ordo.statemachine.message;

import dev.ordo.sql.error.SqlException;
import java.util.List;

/** What a replayed statement has done to its session, in place of what its first execution did. */
public record SessionEffects(List<Notice> notices, List<SequenceValue> sequenceValues) {
    public static final SessionEffects NONE = new SessionEffects(List.of(), List.of());

    public record Notice(String severity, SqlException notice) {}

    /** A result of {@code nextval}. */
    public record SequenceValue(int sequenceOid, long value) {}
}
