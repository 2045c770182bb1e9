package dev.ordo.sql.function;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import dev.ordo.sql.error.PostgresNames;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;

/** The overloads of PostgreSQL's functions and operators that Ordo lacks. */
final class MissingOverloads {
    private MissingOverloads() {}

    /** Returns those called name. They serve only to match arguments, and have no body. */
    static List<FunctionDefinition> getOverloads(String name) {
        List<FunctionDefinition> overloads = new ArrayList<>();
        for (String signature : PostgresNames.OVERLOADS.getNames()) {
            if (signature.startsWith(name + "(")) {
                List<SqlType> types = Splitter.on(',')
                        .splitToStream(signature.substring(name.length() + 1, signature.length() - 1))
                        .map(typeName -> requireNonNull(Types.findByName(typeName), typeName))
                        .toList();
                overloads.add(new FunctionDefinition(
                        name, types, Types.VOID, types.size(), false, true, Volatility.VOLATILE, _ -> {
                            throw SqlException.unsupported("the overload " + signature);
                        }));
            }
        }
        return overloads;
    }
}
