package dev.ordo.sql.analyzer;

import com.google.common.primitives.Ints;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.catalog.ObjectNames;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.ConstantContext;
import dev.ordo.sql.replay.ValueCosts;
import dev.ordo.sql.type.Cast;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.Numerics;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.ValueContext;
import dev.ordo.sql.type.Values;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Parses literals as the types that their uses give them. */
record Literals(Analyzer analyzer) {
    /** A literal whose value is larger than this, such as 1e100000, counts toward the planning steps. */
    private static final long VALUE_BYTES_PER_CHARACTER = 128;

    BoundExpression parseNumber(String text) {
        return createConstant(text, Types.NUMERIC, Numerics.parseNumeric(text));
    }

    /** Returns the quoted text as a value of target. As in PostgreSQL, a separate cast applies the type modifier. */
    BoundExpression parseString(String text, SqlType target, CastContext context) {
        // The fields of an interval type are part of its input syntax.
        SqlType inputType = target.scalarType().kind() == TypeKind.INTERVAL ? target : target.withoutModifier();
        Cast input = Casts.resolve(Types.UNKNOWN, inputType, context);
        Object value = parseWithoutSession(text, inputType, input);
        ValueContext session = analyzer.context.literalContext();
        if (value == null && session != null && inputType.scalarType().kind() != TypeKind.RECORD) {
            value = input.apply(text, session);
        }
        if (value == null) {
            return new BoundExpression.Cast(new BoundExpression.Constant(Types.UNKNOWN, text), target, context);
        }
        BoundExpression constant = createConstant(text, inputType, value);
        if (inputType.equals(target)) {
            return constant;
        }
        // A value that does not fit is an error even if the statement never evaluates it.
        tryCast(Casts.resolve(inputType, target, context), value, inputType, target, createContext(text));
        return new BoundExpression.Cast(constant, target, context);
    }

    /** Returns the value of text, or null if it depends on the session or is too costly to compute now. */
    private @Nullable Object parseWithoutSession(String text, SqlType type, Cast input) {
        if (type.kind() == TypeKind.OBJECT_ID
                && type.name().startsWith("reg")
                && !text.chars().allMatch(Character::isDigit)) {
            long oid = new ObjectNames(analyzer.catalog, analyzer.context.searchPath()).resolveListedOid(type, text);
            analyzer.checkSchemaUsage((int) oid);
            return oid;
        }
        if (!analyzer.context.dialect().usesDefaultStyles() && Casts.mayDependOnStyles(type, text)) {
            return null;
        }
        ConstantContext context = createContext(text);
        Object value = tryCast(input, text, Types.UNKNOWN, type, context);
        return value == null
                        || Casts.isImmutable(Types.UNKNOWN, type)
                        || Objects.deepEquals(
                                value, tryCast(input, text, Types.UNKNOWN, type, context.withOtherTimeZone()))
                ? value
                : null;
    }

    /** Returns null if context cannot compute the cast of value. */
    private static @Nullable Object tryCast(
            Cast cast, Object value, SqlType source, SqlType target, ConstantContext context) {
        try {
            ValueCosts.chargeCast(value, source, target, context);
            return cast.apply(value, context);
        } catch (SqlException e) {
            if (e.state() != SqlState.FEATURE_NOT_SUPPORTED) {
                throw e;
            }
            return null;
        }
    }

    private ConstantContext createContext(String text) {
        ConstantContext context = analyzer.budget.createFoldingContext(text.length() * VALUE_BYTES_PER_CHARACTER);
        return analyzer.catalog.hasVersion5Semantics() ? context : context.withPaddingLimit();
    }

    private BoundExpression createConstant(String text, SqlType type, Object value) {
        long excessBytes = Values.estimateSize(value) - text.length() * VALUE_BYTES_PER_CHARACTER;
        if (excessBytes > 0) {
            analyzer.budget.chargeSteps(Ints.saturatedCast(excessBytes / 4));
        }
        return new BoundExpression.Constant(type, value);
    }
}
