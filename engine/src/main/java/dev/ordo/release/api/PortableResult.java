package dev.ordo.release.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of a replayed statement, with its effects on the session. rows holds portable values. */
public record PortableResult(
        List<PortableColumn> columns,
        List<@Nullable Object[]> rows,
        long rowCount,
        String commandTag,
        List<Notice> notices,
        List<SequenceValue> sequenceValues) {
    public record Notice(String severity, PortableError notice) {}

    public record SequenceValue(int sequenceOid, long value) {}
}
