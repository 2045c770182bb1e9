package dev.ordo.sql.type;

import static dev.ordo.sql.type.CastContext.ASSIGNMENT;
import static dev.ordo.sql.type.CastContext.EXPLICIT;
import static dev.ordo.sql.type.CastContext.IMPLICIT;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds casts and common types. */
public final class Casts {
    /** A cast and the first context that allows it. */
    private record Conversion(CastContext context, Cast cast) {}

    /** The number types; a cast to a later one is implicit. */
    private static final List<Integer> NUMBER_OIDS = Stream.of(
                    Types.INT2, Types.INT4, Types.INT8, Types.NUMERIC, Types.FLOAT4, Types.FLOAT8)
            .map(SqlType::oid)
            .toList();

    private Casts() {}

    /** Returns the cast, which also applies the modifier of {@code target}, or null if {@code context} allows none. */
    public static @Nullable Cast find(SqlType source, SqlType target, CastContext context) {
        Conversion conversion = findConversion(source, target);
        if (conversion == null || conversion.context.compareTo(context) > 0) {
            return null;
        }
        Cast cast = conversion.cast;
        if (target.modifier() < 0 || (source.isSameAs(target) && source.modifier() == target.modifier())) {
            return cast;
        }
        return (value, valueContext) -> {
            Object converted = cast.apply(value, valueContext);
            Modifiers.reservePadding(target, converted, valueContext);
            return Modifiers.apply(target, converted, context == EXPLICIT);
        };
    }

    /** As {@link #find}, but raises 42846 if there is no cast. */
    public static Cast resolve(SqlType source, SqlType target, CastContext context) {
        Cast cast = find(source, target, context);
        if (cast == null) {
            throw new SqlException(
                    SqlState.CANNOT_COERCE, "cannot cast type " + source.displayName() + " to " + target.displayName());
        }
        return cast;
    }

    /** Returns whether an implicit cast exists. */
    public static boolean isImplicit(SqlType source, SqlType target) {
        return find(source, target, IMPLICIT) != null;
    }

    /** Returns whether the result never depends on the {@link ValueContext}, so that a plan may hold it as a constant. */
    public static boolean isImmutable(SqlType source, SqlType target) {
        if (source.isSameAs(target)) {
            return true;
        }
        SqlType from = source.innermostType();
        SqlType to = target.innermostType();
        if (from.kind() == TypeKind.TIMESTAMPTZ
                || to.kind() == TypeKind.TIMESTAMPTZ
                || from.kind() == TypeKind.RECORD) {
            return false;
        }
        boolean isParsed = from.category() == 'S' || from.isUnknown();
        return !(isParsed && (to.category() == 'D' || to.kind() == TypeKind.OBJECT_ID))
                && !((from.kind() == TypeKind.OBJECT_ID || from.kind() == TypeKind.INTERVAL) && to.category() == 'S');
    }

    /** Returns whether the value of text as type can depend on DateStyle or IntervalStyle. */
    public static boolean mayDependOnStyles(SqlType type, String text) {
        return type.innermostType().kind() == TypeKind.INTERVAL
                ? IntervalParser.mayDependOnStyle(text)
                : type.innermostType().category() == 'D' && DateTimeParser.mayDependOnDateOrder(text);
    }

    /** Returns whether the cast from source to target parses an interval, which depends on IntervalStyle. */
    public static boolean parsesInterval(SqlType source, SqlType target) {
        return source.scalarType().category() == 'S' && target.scalarType().kind() == TypeKind.INTERVAL;
    }

    /** Returns whether target takes a value of source as it is. */
    public static boolean isUnnecessary(SqlType source, SqlType target) {
        return source.equals(target)
                || target.kind() == TypeKind.PSEUDO
                || target.isUnknown()
                || (target.equals(Types.RECORD) && source.isSameAs(target));
    }

    /** Returns whether both types are records of equally many fields, which are cast one by one. */
    public static boolean isFieldwise(SqlType source, SqlType target) {
        return source.kind() == TypeKind.RECORD
                && target.kind() == TypeKind.RECORD
                && source.fields().size() == target.fields().size();
    }

    /** Returns the result type of a {@code construct} such as UNION, CASE or VALUES, or raises 42804. */
    public static SqlType resolveCommonType(List<SqlType> types, String construct) {
        SqlType common = Types.UNKNOWN;
        for (SqlType type : types) {
            if (type.isUnknown() || type.isSameAs(common)) {
                continue;
            }
            if (!common.isUnknown() && type.category() != common.category()) {
                throw new SqlException(
                        SqlState.DATATYPE_MISMATCH,
                        construct + " types " + common.displayName() + " and " + type.displayName()
                                + " cannot be matched");
            }
            if (common.isUnknown()
                    || (!common.isPreferred() && isImplicit(common, type) && !isImplicit(type, common))) {
                common = type;
            }
        }
        for (SqlType type : types) {
            if (!isImplicit(type, common)) {
                throw new SqlException(
                        SqlState.CANNOT_COERCE,
                        construct + " could not convert type " + type.displayName() + " to " + common.displayName());
            }
            if (!type.equals(common)) {
                common = common.withoutModifier();
            }
        }
        return common.isUnknown() ? Types.TEXT : common;
    }

    private static @Nullable Conversion findConversion(SqlType source, SqlType target) {
        if (source.kind() == TypeKind.RECORD
                && target.kind() == TypeKind.RECORD
                && !target.fields().isEmpty()) {
            return findRecordConversion(source, target);
        }
        if (source.isSameAs(target)) {
            return new Conversion(IMPLICIT, Cast.IDENTITY);
        }
        if (source.isUnknown()) {
            return new Conversion(IMPLICIT, createParser(target));
        }
        if (target.kind() == TypeKind.MULTIRANGE && Types.getSubtype(target).isSameAs(source)) {
            return new Conversion(EXPLICIT, (value, _) -> Multiranges.of(value));
        }
        if (source.isArray() && target.isArray()) {
            Conversion element = findConversion(source.elementType(), target.elementType());
            return element == null || target.lowerBound() == 0
                    ? null
                    : new Conversion(
                            element.context,
                            element.cast.isIdentity() ? Cast.IDENTITY : mapMembers(List.of(element.cast), target));
        }
        if (NUMBER_OIDS.contains(source.oid()) && NUMBER_OIDS.contains(target.oid())) {
            boolean isWidening = NUMBER_OIDS.indexOf(source.oid()) < NUMBER_OIDS.indexOf(target.oid());
            return new Conversion(isWidening ? IMPLICIT : ASSIGNMENT, createNumberCast(source, target));
        }
        Conversion direct = findDirectConversion(source, target);
        return direct != null ? direct : findStringConversion(source, target);
    }

    private static @Nullable Conversion findRecordConversion(SqlType source, SqlType target) {
        if (source.fields().size() != target.fields().size()) {
            return null;
        }
        List<Cast> casts = new ArrayList<>();
        for (int i = 0; i < source.fields().size(); i++) {
            Cast cast =
                    find(source.fields().get(i).type(), target.fields().get(i).type(), IMPLICIT);
            if (cast == null) {
                return null;
            }
            casts.add(cast);
        }
        return new Conversion(
                IMPLICIT, casts.stream().allMatch(Cast::isIdentity) ? Cast.IDENTITY : mapMembers(casts, target));
    }

    /** Applies {@code casts} to the members by index; the last one repeats. */
    private static Cast mapMembers(List<Cast> casts, SqlType target) {
        return (value, context) -> {
            List<@Nullable Object> members = new ArrayList<>();
            PaddingCounter padding = new PaddingCounter(target, context);
            for (Object member : Values.asList(value)) {
                members.add(padding.countMember(
                        member == null
                                ? null
                                : casts.get(Math.min(members.size(), casts.size() - 1))
                                        .apply(member, context)));
            }
            return members;
        };
    }

    private static @Nullable Conversion findStringConversion(SqlType source, SqlType target) {
        boolean isSourceString = source.category() == 'S';
        Cast parser = createParser(target);
        Cast cast = switch (source.kind()) {
            case TEXT, JSON -> parser;
            case PADDED_TEXT ->
                target.category() != 'S'
                        ? parser
                        : (value, context) -> parser.apply(Values.stripPadding((String) value), context);
            case NETWORK ->
                (value, context) -> parser.apply(
                        NetworkAddress.decode((byte[]) value)
                                .format(!target.isSameAs(Types.NAME) || source.isSameAs(Types.CIDR)),
                        context);
            case BOOLEAN ->
                (value, context) ->
                        target.isSameAs(Types.NAME) ? TextFormat.format(source, value, context) : value.toString();
            default -> (value, context) -> parser.apply(TextFormat.format(source, value, context), context);
        };
        if (target.category() == 'S') {
            boolean isImplicit = (source.isSameAs(Types.NAME) || source.category() == 'Z')
                    ? target.isSameAs(Types.TEXT)
                    : isSourceString;
            return new Conversion(isImplicit ? IMPLICIT : ASSIGNMENT, cast);
        }
        if (!isSourceString) {
            return null;
        }
        return new Conversion(
                target.isSameAs(Types.REGCLASS) ? IMPLICIT : target.isSameAs(Types.CHAR) ? ASSIGNMENT : EXPLICIT, cast);
    }

    private static Cast createParser(SqlType target) {
        if (target.category() == 'S' && target.length() < 0) {
            return Cast.IDENTITY;
        }
        return (value, context) -> TextFormat.parseUnmodified(target, (String) value, context);
    }

    private static @Nullable Conversion findDirectConversion(SqlType source, SqlType target) {
        if (source.category() == 'N' && target.category() == 'N') {
            return findObjectIdConversion(source, target);
        }
        if (source.kind() == TypeKind.JSONB && (NUMBER_OIDS.contains(target.oid()) || target.isSameAs(Types.BOOL))) {
            return new Conversion(EXPLICIT, createJsonbScalarCast(target));
        }
        if (source.kind() == TypeKind.ENUM || target.kind() == TypeKind.ENUM) {
            return null;
        }
        return switch (source.name() + " " + target.name()) {
            case "bit varbit", "varbit bit", "cidr inet" -> new Conversion(IMPLICIT, Cast.IDENTITY);
            case "int4 bit", "int8 bit" ->
                new Conversion(
                        EXPLICIT, (value, _) -> BitStrings.fromInteger((Long) value, Math.max(1, target.modifier())));
            case "bit int4", "bit int8" ->
                new Conversion(EXPLICIT, (value, _) -> BitStrings.toInteger((byte[]) value, target));
            case "inet cidr" ->
                new Conversion(
                        ASSIGNMENT,
                        (value, _) -> NetworkAddress.decode((byte[]) value)
                                .getNetwork()
                                .encode());
            case "int4 bool" -> new Conversion(EXPLICIT, (value, _) -> (Long) value != 0);
            case "bool int4" -> new Conversion(EXPLICIT, (value, _) -> (Boolean) value ? 1L : 0L);
            case "json jsonb" -> new Conversion(ASSIGNMENT, (value, context) -> Json.parse((String) value, context));
            case "jsonb json" -> new Conversion(ASSIGNMENT, (value, _) -> Json.format(((Jsonb) value).root()));
            case "date timestamp" -> new Conversion(IMPLICIT, (value, _) -> DateTimes.toTimestamp((Long) value, 0));
            case "date timestamptz" ->
                new Conversion(
                        IMPLICIT,
                        (value, context) -> context.getTimeZone().toUtc(DateTimes.toTimestamp((Long) value, 0)));
            case "timestamp timestamptz" ->
                new Conversion(
                        IMPLICIT, (value, context) -> context.getTimeZone().toUtc((Long) value));
            case "timestamp date" -> new Conversion(ASSIGNMENT, (value, _) -> DateTimes.getDate((Long) value));
            case "timestamp time" -> new Conversion(ASSIGNMENT, (value, _) -> getFiniteTime((Long) value));
            case "timestamptz timestamp" ->
                new Conversion(
                        ASSIGNMENT, (value, context) -> context.getTimeZone().toLocal((Long) value));
            case "timestamptz date" ->
                new Conversion(
                        ASSIGNMENT,
                        (value, context) ->
                                DateTimes.getDate(context.getTimeZone().toLocal((Long) value)));
            case "timestamptz time" ->
                new Conversion(
                        ASSIGNMENT,
                        (value, context) -> getFiniteTime(context.getTimeZone().toLocal((Long) value)));
            case "time interval" -> new Conversion(IMPLICIT, (value, _) -> new Interval(0, 0, (Long) value));
            case "interval time" -> new Conversion(ASSIGNMENT, (value, _) -> ((Interval) value).spanMicros());
            default -> null;
        };
    }

    private static long getFiniteTime(long timestamp) {
        if (!DateTimes.isFinite(timestamp)) {
            throw SqlException.unsupported("a cast of an infinite timestamp to time");
        }
        return DateTimes.getTime(timestamp);
    }

    private static @Nullable Conversion findObjectIdConversion(SqlType source, SqlType target) {
        if (source.kind() == target.kind()) {
            return source.isSameAs(Types.OID) || target.isSameAs(Types.OID)
                    ? new Conversion(IMPLICIT, Cast.IDENTITY)
                    : null;
        }
        if (source.kind() == TypeKind.INTEGER) {
            return new Conversion(IMPLICIT, (value, _) -> {
                if (source.length() == 8 && (Long) value >>> 32 != 0) {
                    throw Numerics.createIntegerOverflow(Types.OID);
                }
                return (Long) value & 0xFFFFFFFFL;
            });
        }
        if (target.isSameAs(Types.INT4)) {
            return new Conversion(ASSIGNMENT, (value, _) -> (long) ((Long) value).intValue());
        }
        return target.isSameAs(Types.INT8) ? new Conversion(ASSIGNMENT, Cast.IDENTITY) : null;
    }

    private static Cast createJsonbScalarCast(SqlType target) {
        boolean isBoolean = target.isSameAs(Types.BOOL);
        Cast cast = isBoolean ? Cast.IDENTITY : resolve(Types.NUMERIC, target, EXPLICIT);
        return (value, context) -> {
            Object root = ((Jsonb) value).root();
            if (!(isBoolean ? root instanceof Boolean : root instanceof BigDecimal)) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "cannot cast jsonb " + Json.getTypeName(root) + " to type " + target.displayName());
            }
            return cast.apply(root, context);
        };
    }

    private static Cast createNumberCast(SqlType source, SqlType target) {
        if (source.kind() == target.kind() && source.length() < target.length()) {
            return Cast.IDENTITY;
        }
        if (target.kind() == TypeKind.INTEGER) {
            return (value, _) ->
                    Numerics.checkInteger(target, value instanceof Long integer ? integer : roundToLong(value, target));
        }
        if (target.kind() == TypeKind.NUMERIC) {
            return (value, _) -> value instanceof Long integer
                    ? BigDecimal.valueOf(integer)
                    : Numerics.convertFloat(source, (Double) value);
        }
        return (value, _) -> {
            Number number = (Number) value;
            boolean isZero = number instanceof BigDecimal decimal ? decimal.signum() == 0 : number.doubleValue() == 0;
            return Numerics.checkFloat(
                    target.length() == 4 ? number.floatValue() : number.doubleValue(),
                    number instanceof Double real && real.isInfinite(),
                    isZero);
        };
    }

    private static long roundToLong(Object value, SqlType target) {
        try {
            BigDecimal rounded = value instanceof Double real
                    ? new BigDecimal(Math.rint(real))
                    : ((BigDecimal) value).setScale(0, RoundingMode.HALF_UP);
            return rounded.longValueExact();
        } catch (ArithmeticException | NumberFormatException _) {
            throw Numerics.createIntegerOverflow(target);
        }
    }
}
