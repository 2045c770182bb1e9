package dev.ordo.release.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields of a SQL type. */
public record PortableType(
        int oid,
        String name,
        String kind,
        char category,
        int length,
        int arrayOid,
        int modifier,
        @Nullable PortableType element,
        List<Label> labels,
        List<Field> fields) {
    public record Label(String name, long sortKey) {}

    public record Field(String name, PortableType type) {}
}
