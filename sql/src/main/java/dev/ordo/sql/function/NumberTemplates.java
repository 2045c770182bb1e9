package dev.ordo.sql.function;

import static dev.ordo.sql.type.Types.FLOAT8;
import static dev.ordo.sql.type.Types.INT4;
import static dev.ordo.sql.type.Types.INT8;
import static dev.ordo.sql.type.Types.NUMERIC;
import static dev.ordo.sql.type.Types.TEXT;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.type.Cast;
import dev.ordo.sql.type.CastContext;
import dev.ordo.sql.type.Casts;
import dev.ordo.sql.type.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code to_char} of numbers, for templates of digits, group separators, a decimal point, FM and a leading S, with text around them. */
final class NumberTemplates {
    private static final String LITERAL = "(?:\"[^\"\\\\]{0,200}\"|[%$#\\p{Sc} ]){0,20}";
    private static final Pattern TEMPLATE = Pattern.compile(
            "(?<prefix>" + LITERAL + ")(?:(?<fill>FM)(?<infix>" + LITERAL
                    + "))?(?<sign>S)?(?<integer>[09,G]{0,200})(?:[.D](?<fraction>[09]{0,200}))?(?<suffix>" + LITERAL
                    + ")",
            Pattern.CASE_INSENSITIVE);

    private NumberTemplates() {}

    static void register(Definitions all) {
        for (SqlType type : List.of(INT4, INT8, NUMERIC, FLOAT8)) {
            Cast toNumeric = Casts.resolve(type, NUMERIC, CastContext.EXPLICIT);
            all.define("to_char", TEXT, type, TEXT)
                    .stable()
                    .scalar(call -> call.get(0) instanceof Double real && Double.isFinite(real)
                            ? formatNumber(new BigDecimal(real), call.getText(1), RoundingMode.HALF_EVEN)
                            : formatNumber(
                                    (BigDecimal) toNumeric.apply(call.get(0), call.context()),
                                    call.getText(1),
                                    RoundingMode.HALF_UP));
        }
    }

    private static String formatNumber(BigDecimal value, String templateText, RoundingMode roundingMode) {
        Matcher template = TEMPLATE.matcher(templateText);
        if (!template.matches() || (template.group("integer").isEmpty() && template.group("fraction") == null)) {
            throw SqlException.unsupported("the number template \"" + templateText + "\"");
        }
        boolean isFillMode = template.group("fill") != null;
        String integerTemplate = template.group("integer").replace('G', ',').replace('g', ',');
        String fractionTemplate = Objects.requireNonNullElse(template.group("fraction"), "");
        BigDecimal rounded = value.setScale(fractionTemplate.length(), roundingMode);
        BigInteger integerPart = rounded.abs().toBigInteger();
        boolean hasFraction = !fractionTemplate.isEmpty();
        String digits = integerPart.signum() == 0
                        && hasFraction
                        && (rounded.signum() != 0 || !isFillMode || fractionTemplate.contains("0"))
                ? ""
                : integerPart.toString();
        String digitTemplate = integerTemplate.replace(",", "");
        boolean isOverflow = digits.length() > digitTemplate.length();
        if (isOverflow) {
            digits = "#".repeat(digitTemplate.length());
        } else if (digitTemplate.contains("0")) {
            digits = "0".repeat(Math.max(0, digitTemplate.length() - digitTemplate.indexOf('0') - digits.length()))
                    + digits;
        }
        StringBuilder out = new StringBuilder();
        for (int i = integerTemplate.length() - 1, remainingCount = digits.length(); remainingCount > 0; i--) {
            out.append(integerTemplate.charAt(i) == ',' ? ',' : digits.charAt(--remainingCount));
        }
        int paddingLength = integerTemplate.length() - out.length();
        out.append(rounded.signum() < 0 ? "-" : template.group("sign") != null ? "+" : isFillMode ? "" : " ")
                .append(" ".repeat(isFillMode ? 0 : paddingLength))
                .reverse();
        if (hasFraction) {
            String plain = rounded.toPlainString();
            out.append('.')
                    .append(
                            isOverflow
                                    ? "#".repeat(fractionTemplate.length())
                                    : plain.substring(plain.length() - fractionTemplate.length()));
            for (int i = fractionTemplate.length() - 1;
                    isFillMode && i > fractionTemplate.lastIndexOf('0') && out.charAt(out.length() - 1) == '0';
                    i--) {
                out.setLength(out.length() - 1);
            }
        }
        return (template.group("prefix")
                        + Objects.requireNonNullElse(template.group("infix"), "")
                        + out
                        + template.group("suffix"))
                .replace("\"", "");
    }
}
