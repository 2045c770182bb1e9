package dev.ordo.sql.textbinder;

import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.type.SqlType;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes the columns that a star stands for as SQL text that denotes them in scope. */
record StarExpansion(Binder binder, Scope scope) {
    String formatColumns(List<NamedValue> columns) {
        return columns.stream().map(this::formatColumn).collect(Collectors.joining(", "));
    }

    private String formatColumn(NamedValue column) {
        String name = Identifiers.quote(column.name());
        String qualifier = findQualifier(column);
        if (qualifier != null) {
            return qualifier + "." + name;
        }
        boolean isAmbiguous = scope.columns.stream()
                        .filter(other -> other.name().equals(column.name()))
                        .count()
                > 1;
        return isAmbiguous ? formatValue(column) + " AS " + name : name;
    }

    /** Returns an expression for column that names no column of a USING join. */
    private String formatValue(NamedValue column) {
        List<NamedValue> sources = binder.mergedColumnSources.get(column);
        if (sources == null) {
            String qualifier = findQualifier(column);
            return (qualifier == null ? "" : qualifier + ".") + Identifiers.quote(column.name());
        }
        if (sources.size() > 1) {
            return sources.stream().map(this::formatValue).collect(Collectors.joining(", ", "COALESCE(", ")"));
        }
        SqlType type = column.value().getType();
        return formatValue(sources.getFirst())
                + (type.isSameAs(sources.getFirst().value().getType())
                        ? ""
                        : "::" + Identifiers.quote(type.scalarType().name()) + (type.isArray() ? "[]" : ""));
    }

    @SuppressWarnings("ReferenceEquality")
    private @Nullable String findQualifier(NamedValue column) {
        for (Scope.RangeVariable relation : scope.variables) {
            if (!relation.name().isEmpty() && relation.columns().stream().anyMatch(candidate -> candidate == column)) {
                boolean isHidden = scope.findVariable(null, relation.name()) != relation;
                return Identifiers.quote(new QualifiedName(isHidden ? relation.schemaName() : null, relation.name()));
            }
        }
        return null;
    }
}
