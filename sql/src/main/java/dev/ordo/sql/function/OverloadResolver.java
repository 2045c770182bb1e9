package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.ANY;
import static dev.ordo.sql.type.Types.ANYARRAY;
import static dev.ordo.sql.type.Types.ANYCOMPATIBLE;
import static dev.ordo.sql.type.Types.ANYCOMPATIBLEARRAY;
import static dev.ordo.sql.type.Types.ANYENUM;
import static dev.ordo.sql.type.Types.ANYNONARRAY;
import static dev.ordo.sql.type.Types.RECORD;
import static dev.ordo.sql.type.Types.TEXT;
import static dev.ordo.sql.type.Types.VOID;
import static java.util.Objects.requireNonNull;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Chooses among overloads by the rules of PostgreSQL's manual, chapter "Type Conversion". */
final class OverloadResolver {
    /** An overload that accepts the arguments, and the type that its polymorphic parameters stand for, if known. */
    private record Candidate(
            FunctionDefinition definition, @Nullable SqlType element) {}

    private final List<SqlType> arguments;

    OverloadResolver(List<SqlType> arguments) {
        this.arguments = arguments;
    }

    /** Returns the best overload, or raises 0A000, 42883 or 42725 with the description of the call. */
    ResolvedFunction resolve(
            String name, List<FunctionDefinition> overloads, boolean isOperator, Supplier<String> description) {
        FunctionDefinition exact = findExact(overloads, arguments);
        if (exact == null
                && isOperator
                && arguments.size() == 2
                && arguments.get(0).isUnknown() != arguments.get(1).isUnknown()) {
            exact = findExact(
                    overloads,
                    Collections.nCopies(2, arguments.get(arguments.get(0).isUnknown() ? 1 : 0)));
        }
        ResolvedFunction exactFunction = exact == null ? null : instantiate(exact);
        if (exactFunction != null) {
            return exactFunction;
        }
        List<Candidate> candidates = selectBest(exact != null ? List.of(exact) : overloads, arguments);
        if (candidates.isEmpty()) {
            candidates = selectBest(MissingOverloads.getOverloads(name), arguments);
        }
        if (candidates.isEmpty()) {
            throw new SqlException(
                            SqlState.UNDEFINED_FUNCTION,
                            isOperator
                                    ? "operator does not exist: " + description.get()
                                    : "function " + description.get() + " does not exist")
                    .withHint("No " + (isOperator ? "operator" : "function")
                            + " matches the given name and argument types. You might need to add explicit type casts.");
        }
        if (candidates.size() > 1) {
            throw new SqlException(
                            SqlState.AMBIGUOUS_FUNCTION,
                            isOperator
                                    ? "operator is not unique: " + description.get()
                                    : "function " + description.get() + " is not unique")
                    .withHint("You might need to add explicit type casts.");
        }
        return bind(candidates.getFirst());
    }

    /** Returns overload with the types that the arguments give it, or null if it does not accept them. */
    @Nullable
    ResolvedFunction instantiate(FunctionDefinition overload) {
        Candidate candidate = match(overload, arguments);
        return candidate == null ? null : bind(candidate);
    }

    private static @Nullable FunctionDefinition findExact(List<FunctionDefinition> overloads, List<SqlType> types) {
        for (FunctionDefinition overload : overloads) {
            if (overload.parameterTypes().size() == types.size()
                    && countMatches(overload, types, false) == types.size()) {
                return overload;
            }
        }
        return null;
    }

    private static List<Candidate> selectBest(List<FunctionDefinition> overloads, List<SqlType> types) {
        List<Candidate> candidates = new ArrayList<>();
        for (FunctionDefinition overload : overloads) {
            Candidate candidate = overload.acceptsArgumentCount(types.size()) ? match(overload, types) : null;
            if (candidate != null
                    && candidates.stream()
                            .noneMatch(
                                    other -> other.definition.parameterTypes().equals(overload.parameterTypes()))) {
                candidates.add(candidate);
            }
        }
        candidates = keepMostMatches(keepMostMatches(candidates, types, false), types, true);
        if (candidates.size() <= 1) {
            return candidates;
        }
        candidates = narrowUnknownCategories(candidates, types);
        List<SqlType> knownTypes = types.stream()
                .filter(type -> !type.isUnknown())
                .map(SqlType::withoutModifier)
                .distinct()
                .toList();
        if (candidates.size() > 1 && knownTypes.size() == 1) {
            List<SqlType> assumed = Collections.nCopies(types.size(), knownTypes.getFirst());
            List<Candidate> accepting = candidates.stream()
                    .filter(candidate -> match(candidate.definition, assumed) != null)
                    .toList();
            return accepting.size() == 1 ? accepting : candidates;
        }
        return candidates;
    }

    private static List<Candidate> keepMostMatches(
            List<Candidate> candidates, List<SqlType> types, boolean countsPreferred) {
        int most = candidates.stream()
                .mapToInt(candidate -> countMatches(candidate.definition, types, countsPreferred))
                .max()
                .orElse(0);
        return candidates.stream()
                .filter(candidate -> countMatches(candidate.definition, types, countsPreferred) == most)
                .toList();
    }

    private static int countMatches(FunctionDefinition overload, List<SqlType> types, boolean countsPreferred) {
        int matchCount = 0;
        for (int i = 0; i < types.size(); i++) {
            SqlType parameter = overload.getParameterType(i);
            if (parameter.isSameAs(types.get(i))
                    || (countsPreferred
                            && parameter.isPreferred()
                            && parameter.category() == types.get(i).category())) {
                matchCount++;
            }
        }
        return matchCount;
    }

    /** At each unknown argument, prefers the string category, or the only category offered, and then its preferred type. */
    private static List<Candidate> narrowUnknownCategories(List<Candidate> candidates, List<SqlType> types) {
        List<Candidate> remaining = new ArrayList<>(candidates);
        for (int i = 0; i < types.size(); i++) {
            if (!types.get(i).isUnknown()) {
                continue;
            }
            int index = i;
            List<SqlType> offered = candidates.stream()
                    .map(candidate -> candidate.definition.getParameterType(index))
                    .toList();
            char category = offered.stream().anyMatch(type -> type.category() == 'S')
                    ? 'S'
                    : offered.getFirst().category();
            if (category != 'S' && offered.stream().anyMatch(type -> type.category() != category)) {
                return candidates;
            }
            boolean hasPreferred = offered.stream().anyMatch(type -> type.category() == category && type.isPreferred());
            remaining.removeIf(candidate -> {
                SqlType parameter = candidate.definition.getParameterType(index);
                return parameter.category() != category || (hasPreferred && !parameter.isPreferred());
            });
        }
        return remaining.isEmpty() ? candidates : remaining;
    }

    private static @Nullable Candidate match(FunctionDefinition overload, List<SqlType> types) {
        SqlType element = null;
        boolean isCompatibleFamily = false;
        for (int i = 0; i < types.size(); i++) {
            SqlType parameter = overload.getParameterType(i);
            SqlType argument = types.get(i).withoutModifier();
            isCompatibleFamily |= isCompatibleParameter(parameter);
            if (argument.isUnknown() || parameter.isSameAs(ANY)) {
                continue;
            }
            if (!isPolymorphic(parameter)) {
                if (!Casts.isImplicit(argument, parameter)) {
                    return null;
                }
                continue;
            }
            if ((isArrayParameter(parameter) && !argument.isArray())
                    || (parameter.isSameAs(ANYNONARRAY) && argument.isArray())
                    || (parameter.isSameAs(Types.ANYRANGE) && argument.kind() != TypeKind.RANGE)
                    || (parameter.isSameAs(Types.ANYMULTIRANGE) && argument.kind() != TypeKind.MULTIRANGE)
                    || (parameter.isSameAs(ANYENUM) && argument.kind() != TypeKind.ENUM)) {
                return null;
            }
            SqlType actual = isArrayParameter(parameter)
                    ? argument.elementType()
                    : isRangeParameter(parameter) ? argument.innermostType() : argument;
            element = element == null ? actual : unify(element, actual, isCompatibleFamily);
            if (element == null) {
                return null;
            }
        }
        if (element == null && overload.parameterTypes().contains(ANYENUM)) {
            return null;
        }
        if (element != null
                && element.isArray()
                && overload.parameterTypes().stream().anyMatch(OverloadResolver::isArrayParameter)) {
            return null;
        }
        return new Candidate(overload, element == null && isCompatibleFamily ? TEXT : element);
    }

    private static @Nullable SqlType unify(SqlType first, SqlType second, boolean allowsCasts) {
        if (first.kind() == TypeKind.RECORD || !allowsCasts) {
            return first.isSameAs(second) && Casts.isImplicit(second, first) ? first : null;
        }
        boolean hasCommonType = first.category() == second.category()
                && (Casts.isImplicit(first, second) || Casts.isImplicit(second, first));
        return hasCommonType ? Casts.resolveCommonType(List.of(first, second), "argument") : null;
    }

    private ResolvedFunction bind(Candidate candidate) {
        FunctionDefinition definition = candidate.definition;
        List<SqlType> types = new ArrayList<>();
        for (int i = 0; i < arguments.size(); i++) {
            SqlType parameter = definition.getParameterType(i);
            SqlType argument = arguments.get(i).withoutModifier();
            if (parameter.isSameAs(ANY) || (parameter.equals(RECORD) && !argument.isUnknown())) {
                types.add(argument.isUnknown() && !definition.name().equals("pg_typeof") ? TEXT : argument);
            } else {
                types.add(
                        parameter.isSameAs(ANYARRAY) && argument.isArray() && argument.lowerBound() == 0
                                ? argument
                                : substitute(parameter, candidate.element));
            }
        }
        List<SqlType> argumentTypes = List.copyOf(types);
        return new ResolvedFunction(
                definition,
                argumentTypes,
                substitute(definition.returnType(), candidate.element),
                definition.binder().apply(argumentTypes));
    }

    private SqlType substitute(SqlType declared, @Nullable SqlType element) {
        if (!isPolymorphic(declared)) {
            return declared;
        }
        if (element == null
                || (isRangeParameter(declared)
                        && arguments.stream()
                                .noneMatch(argument -> argument.isRangeCategory()
                                        && argument.innermostType().isSameAs(element)))) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH, "could not determine polymorphic type because input has type unknown");
        }
        if (isArrayParameter(declared) && element.isArray()) {
            throw SqlException.unsupported("a multidimensional array");
        }
        if (isRangeParameter(declared)) {
            SqlType range = requireNonNull(Types.findBySubtype(element));
            return declared.isSameAs(Types.ANYRANGE) ? range : requireNonNull(Types.findBySubtype(range));
        }
        return isArrayParameter(declared) ? element.arrayType() : element;
    }

    private static boolean isPolymorphic(SqlType type) {
        return type.kind() == TypeKind.PSEUDO && !type.isSameAs(VOID) && !type.isSameAs(Types.TRIGGER);
    }

    private static boolean isArrayParameter(SqlType type) {
        return type.isSameAs(ANYARRAY) || type.isSameAs(ANYCOMPATIBLEARRAY);
    }

    private static boolean isRangeParameter(SqlType type) {
        return type.isSameAs(Types.ANYRANGE) || type.isSameAs(Types.ANYMULTIRANGE);
    }

    private static boolean isCompatibleParameter(SqlType type) {
        return type.isSameAs(ANYCOMPATIBLE) || type.isSameAs(ANYCOMPATIBLEARRAY);
    }
}
