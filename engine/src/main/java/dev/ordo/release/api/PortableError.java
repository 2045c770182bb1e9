package dev.ordo.release.api;

import org.jspecify.annotations.Nullable;

/** The fields of a SQL error or notice. code differs from stateCode if the application has defined it. */
public record PortableError(
        String stateCode,
        String code,
        String message,
        int position,
        @Nullable String detail,
        @Nullable String hint,
        @Nullable String context,
        @Nullable String schemaName,
        @Nullable String tableName,
        @Nullable String columnName,
        @Nullable String constraintName) {}
