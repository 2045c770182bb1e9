package dev.ordo.sql.system;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.CatalogContext;
import dev.ordo.sql.catalog.ObjectNames;
import dev.ordo.sql.function.FunctionBody;
import dev.ordo.sql.function.FunctionDefinition;
import dev.ordo.sql.function.Volatility;
import dev.ordo.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Collects the definitions of stable functions that read the catalog. */
final class FunctionList {
    /** The context and arguments of one call. */
    record Call(CatalogContext context, @Nullable Object[] arguments) {
        Call {
            context.reportCatalogRead();
        }

        Catalog getCatalog() {
            return context.getDisplayedCatalog().withoutPendingMembers();
        }

        ObjectNames getNames() {
            return new ObjectNames(getCatalog(), context.getExpandedSearchPath());
        }

        DefinitionFormatter getFormatter() {
            return new DefinitionFormatter(getCatalog(), context.getExpandedSearchPath(), context);
        }

        Object getValue(int index) {
            return Objects.requireNonNull(arguments[index]);
        }

        int getInt(int index) {
            return ((Long) getValue(index)).intValue();
        }

        String getText(int index) {
            return (String) getValue(index);
        }

        /** Returns the last argument if it is a boolean, such as {@code pretty}; otherwise false. */
        boolean getFlag() {
            return arguments[arguments.length - 1] instanceof Boolean flag && flag;
        }

        /** Returns the object whose oid is the first argument, or null. */
        @Nullable
        Object findObject() {
            return getCatalog().findObject(getInt(0));
        }
    }

    private final List<FunctionDefinition> definitions = new ArrayList<>();

    /** Adds a strict function. */
    void add(String name, List<SqlType> parameterTypes, SqlType returnType, Function<Call, @Nullable Object> body) {
        add(create(name, parameterTypes, returnType, body));
    }

    /** Adds a strict function twice: without and with a last parameter of {@code optionalType}. */
    void addWithOptional(
            String name,
            List<SqlType> parameterTypes,
            SqlType optionalType,
            SqlType returnType,
            Function<Call, @Nullable Object> body) {
        add(name, parameterTypes, returnType, body);
        List<SqlType> extended = new ArrayList<>(parameterTypes);
        extended.add(optionalType);
        add(name, List.copyOf(extended), returnType, body);
    }

    void add(FunctionDefinition definition) {
        definitions.add(definition);
    }

    static FunctionDefinition create(
            String name, List<SqlType> parameterTypes, SqlType returnType, Function<Call, @Nullable Object> body) {
        return FunctionDefinition.createScalar(
                name,
                parameterTypes,
                returnType,
                Volatility.STABLE,
                (context, arguments) ->
                        RelationBuilder.toSqlValue(body.apply(new Call((CatalogContext) context, arguments))));
    }

    void addSetReturning(
            String name, List<SqlType> parameterTypes, SqlType returnType, FunctionBody.SetReturning body) {
        add(FunctionDefinition.create(name, parameterTypes, returnType, Volatility.STABLE, body));
    }

    List<FunctionDefinition> toList() {
        return List.copyOf(definitions);
    }
}
