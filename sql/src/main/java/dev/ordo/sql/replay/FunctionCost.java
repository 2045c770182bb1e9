package dev.ordo.sql.replay;

import com.google.common.base.CharMatcher;
import com.google.common.math.LongMath;
import dev.ordo.sql.function.Regex;
import dev.ordo.sql.type.ValueContext;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How the cost of a replayable function depends on its arguments. */
public enum FunctionCost {
    /** Covered by the charge for evaluating its operands, or for the rows that it produces. */
    OPERANDS,
    /** Independent of its first argument, and linear in the others and in its result, which is a part of the first. */
    ACCESSOR,
    LINEAR,
    /** Linear, and only for text whose case mapping is the same in all versions of Unicode. */
    CASE_MAPPING,
    /** Compares or copies a part of one argument for each part of another. */
    PAIRWISE,
    CASE_INSENSITIVE_PAIRWISE,
    /** The second argument is the count of copies or characters. */
    REPETITION,
    /** The second argument is a number of digits. */
    ROUNDING,
    /** Only for a template without field widths. */
    FORMAT,
    /** Compiles the second argument, which has to be ASCII, and searches the first once. */
    REGEX,
    /** The second argument is a short template of to_char, whose elements are interpreted one by one. */
    TEMPLATE;

    private static final long CALL_COST = 3000;

    /** How much slower than a comparison a linear function may process a value. */
    private static final long LINEAR_FACTOR = 16;

    private static final int MAX_TEMPLATE_LENGTH = 100;
    private static final long TEMPLATE_CHARACTER_COST = 4000;

    /** The exact decimal form of a float has up to 1,074 digits. */
    private static final long FLOAT_EXPANSION_COST = 100_000;

    /** Later versions of Unicode add currency symbols, which a template of a number may contain. */
    private static final CharMatcher STABLE_TEMPLATE_CHARACTERS =
            CharMatcher.inRange('\0', '\u017f').or(CharMatcher.is('\u20ac')).precomputed();

    private static final Pattern FIELD_WIDTH = Pattern.compile("%(?:\\d++\\$)?+-*+[\\d*]");

    /**
     * The characters whose case pairs are complete, or that have no case: Latin, modern Greek, Cyrillic, Hebrew to Thai,
     * punctuation, CJK and Hangul. The JDK supplies the mapping, and sites may run different JDKs.
     */
    private static final CharMatcher STABLE_CASE_CHARACTERS = CharMatcher.inRange('\0', '\u017f')
            .or(CharMatcher.anyOf("\u01a0\u01a1\u01af\u01b0\u0218\u0219\u021a\u021b"))
            .or(CharMatcher.inRange('\u0386', '\u03ce'))
            .or(CharMatcher.inRange('\u0400', '\u04ff'))
            .or(CharMatcher.inRange('\u0590', '\u0e7f'))
            .or(CharMatcher.inRange('\u1ea0', '\u1eff'))
            .or(CharMatcher.inRange('\u2000', '\u20cf'))
            .or(CharMatcher.inRange('\u3000', '\u9fff'))
            .or(CharMatcher.inRange('\uac00', '\ud7a3'))
            .precomputed();

    /**
     * Charges a call to context, or denies its replay.
     *
     * @param typeWeight the greatest {@link ValueCosts#getTypeWeight} of the arguments
     */
    public void chargeCall(@Nullable Object[] arguments, long typeWeight, ValueContext context) {
        checkArguments(arguments, context);
        if (this != OPERANDS && context.isReplay()) {
            context.chargeCost(LongMath.saturatedMultiply(estimateCost(arguments), typeWeight));
        }
    }

    private void checkArguments(@Nullable Object[] arguments, ValueContext context) {
        if (this == CASE_MAPPING || this == CASE_INSENSITIVE_PAIRWISE) {
            for (Object argument : arguments) {
                if (argument instanceof String text && !STABLE_CASE_CHARACTERS.matchesAllOf(text)) {
                    context.denyReplay("a case mapping that depends on the Unicode version");
                }
            }
        } else if (this == FORMAT
                && arguments[0] instanceof String template
                && FIELD_WIDTH.matcher(template).find()) {
            context.denyReplay("a field width in format()");
        } else if (this == REGEX && arguments[1] instanceof String pattern && !Regex.isReplayable(pattern)) {
            context.denyReplay("a regular expression with options, character codes or non-ASCII characters");
        } else if (this == TEMPLATE
                && arguments[1] instanceof String template
                && (template.length() > MAX_TEMPLATE_LENGTH || !STABLE_TEMPLATE_CHARACTERS.matchesAllOf(template))) {
            context.denyReplay("a template with non-Latin characters, or over maxLength=" + MAX_TEMPLATE_LENGTH);
        }
    }

    private long estimateCost(@Nullable Object[] arguments) {
        long firstCost = arguments.length == 0 || this == ACCESSOR ? 0 : ValueCosts.estimateCost(arguments[0]);
        long otherCost = 0;
        for (int i = 1; i < arguments.length; i++) {
            otherCost += ValueCosts.estimateCost(arguments[i]);
        }
        double productCost = switch (this) {
            case OPERANDS, ACCESSOR, LINEAR, CASE_MAPPING -> 0;
            case PAIRWISE, CASE_INSENSITIVE_PAIRWISE, FORMAT -> (double) firstCost * otherCost / 4;
            case ROUNDING -> arguments.length > 1 && arguments[1] instanceof Long scale ? (double) scale * scale : 0;
            case REPETITION ->
                arguments[1] instanceof Long count ? (double) Math.max(0, count) * (firstCost + otherCost) : 0;
            case REGEX ->
                arguments[0] instanceof String text && arguments[1] instanceof String pattern
                        ? (double) Regex.estimateCost(pattern, text.length())
                        : 0;
            case TEMPLATE ->
                (double) (arguments[1] instanceof String template ? TEMPLATE_CHARACTER_COST * template.length() : 0)
                        + (arguments[0] instanceof Double ? FLOAT_EXPANSION_COST : 0);
        };
        return (long) (CALL_COST + LINEAR_FACTOR * (firstCost + otherCost) + productCost);
    }
}
