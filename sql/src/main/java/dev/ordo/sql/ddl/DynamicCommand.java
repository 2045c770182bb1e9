package dev.ordo.sql.ddl;

import dev.ordo.sql.parser.Token;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The command of an EXECUTE, as far as its text shows it: the strings that it concatenates or passes to {@code format} as a
 * template, with a placeholder for each value that is computed at run time.
 */
final class DynamicCommand {
    /** A character for private use, which the lexer takes for a letter. */
    private static final char PLACEHOLDER_MARK = '\uE000';

    private static final Pattern SPECIFIER = Pattern.compile("%(?:(\\d{1,4})\\$)?([^sIL%]*)([sIL%])");

    /** A constant part of a string token. The specifier follows it in a template, and is empty at the token's end. */
    private static final class Fragment {
        final Token token;
        final boolean isInTemplate;
        final String specifier;
        String text;

        Fragment(Token token, boolean isInTemplate, String text, String specifier) {
            this.token = token;
            this.isInTemplate = isInTemplate;
            this.text = text;
            this.specifier = specifier;
        }
    }

    /** The fragments before a placeholder. That of the last segment is empty. */
    private record Segment(List<Fragment> fragments, String placeholder) {
        String getText() {
            return fragments.stream().map(fragment -> fragment.text).collect(Collectors.joining());
        }
    }

    private final List<Token> tokens;
    private final int commandIndex;
    private final int endIndex;
    private final List<Segment> segments = new ArrayList<>();
    private final Map<String, Token> operandsByPlaceholder = new LinkedHashMap<>();
    private List<Fragment> openFragments = new ArrayList<>();

    /** The expression starts at startIndex. commandIndex keeps its placeholders apart from those of every other command of the routine. */
    DynamicCommand(List<Token> tokens, int startIndex, int commandIndex) {
        this.tokens = tokens;
        this.commandIndex = commandIndex;
        this.endIndex = findEnd(startIndex, ";", "using", "into", "loop");
        addExpression(startIndex, endIndex, false);
        segments.add(new Segment(openFragments, ""));
    }

    static boolean hasPlaceholder(String text) {
        return text.indexOf(PLACEHOLDER_MARK) >= 0;
    }

    /** Returns the index of the token after the expression. */
    int getEndIndex() {
        return endIndex;
    }

    /** Returns the strings and variables that the command inserts whole, and only once. */
    Map<String, Token> getOperandsByPlaceholder() {
        return operandsByPlaceholder;
    }

    /** Applies edit, which must keep the placeholders, to the command. Returns the new text of each string token. */
    Map<Token, String> editText(UnaryOperator<String> edit) {
        String text = edit.apply(segments.stream()
                .map(segment -> segment.getText() + segment.placeholder())
                .collect(Collectors.joining()));
        Map<Token, String> textsByToken = new HashMap<>();
        int offset = 0;
        for (Segment segment : segments) {
            int endOffset =
                    segment.placeholder().isEmpty() ? text.length() : text.indexOf(segment.placeholder(), offset);
            if (endOffset < 0) {
                return Map.of();
            }
            String newText = text.substring(offset, endOffset);
            if (!newText.equals(segment.getText())) {
                if (segment.fragments().isEmpty()) {
                    return Map.of();
                }
                distributeText(newText, segment.fragments());
            }
            for (Fragment fragment : segment.fragments()) {
                textsByToken.merge(fragment.token, fragment.text + fragment.specifier, String::concat);
            }
            offset = endOffset + segment.placeholder().length();
        }
        return textsByToken;
    }

    /** Gives newText to the first of fragments, except that each keeps the placeholders of outer commands: their values suit only its quotes. */
    private static void distributeText(String newText, List<Fragment> fragments) {
        int endOffset = newText.length();
        int markOffset = endOffset;
        for (int index = fragments.size() - 1; index >= 0; index--) {
            Fragment fragment = fragments.get(index);
            int startOffset = endOffset;
            for (int offset = fragment.text.length();
                    (offset = fragment.text.lastIndexOf(PLACEHOLDER_MARK, offset - 1)) >= 0; ) {
                markOffset = newText.lastIndexOf(PLACEHOLDER_MARK, markOffset - 1);
                // A line break, and possibly a quote, precede the mark.
                startOffset = Math.clamp(markOffset - Math.min(offset, 2), 0, endOffset);
            }
            String text = newText.substring(index == 0 ? 0 : startOffset, endOffset);
            fragment.text = fragment.isInTemplate ? text.replace("%", "%%") : text;
            endOffset = startOffset;
        }
    }

    /** Returns the index of the first of terminators outside the brackets that open from startIndex on, or else that of END. */
    private int findEnd(int startIndex, String... terminators) {
        int depth = 0;
        int index = startIndex;
        for (; index < tokens.size() - 1; index++) {
            Token token = tokens.get(index);
            if (depth <= 0 && List.of(terminators).stream().anyMatch(token::is)) {
                break;
            }
            depth += token.is("(") || token.is("[") ? 1 : token.is(")") || token.is("]") ? -1 : 0;
        }
        return index;
    }

    private void addExpression(int startIndex, int limitIndex, boolean isTemplate) {
        for (int index = startIndex; index < limitIndex; index++) {
            Token token = tokens.get(index);
            if (token.is("when")) {
                index = findEnd(index, "then");
                addPlaceholder(false);
            } else if (token.kind() == Token.Kind.STRING) {
                addString(token, isTemplate);
            } else if (token.isLabel() && tokens.get(index + 1).is("(")) {
                int closeIndex = findEnd(index + 2, ")");
                if (token.is("format") && !isTemplate) {
                    addFormat(index + 2, closeIndex);
                } else if (token.is("quote_literal") || token.is("quote_nullable")) {
                    linkOperand(addPlaceholder(true), index + 2, closeIndex, isTemplate);
                } else {
                    // The argument of another function, such as replace, can have its own placeholder for a password.
                    addPlaceholder(false);
                }
                index = closeIndex;
            } else if (!token.is("||")) {
                linkOperand(addPlaceholder(false), index, index + 1, isTemplate);
            }
        }
    }

    private void addString(Token token, boolean isTemplate) {
        int offset = 0;
        for (Matcher specifier = SPECIFIER.matcher(token.text());
                isTemplate && specifier.find();
                offset = specifier.end()) {
            openFragments.add(
                    new Fragment(token, true, token.text().substring(offset, specifier.start()), specifier.group()));
            addPlaceholder(specifier.group(3).equals("L"));
        }
        openFragments.add(new Fragment(token, isTemplate, token.text().substring(offset), ""));
    }

    private void addFormat(int startIndex, int closeIndex) {
        List<Integer> argumentEnds = new ArrayList<>();
        for (int index = startIndex; index <= closeIndex; index = argumentEnds.getLast() + 1) {
            argumentEnds.add(findEnd(index, ",", ")"));
        }
        if (argumentEnds.isEmpty()) {
            return;
        }
        int firstSegmentIndex = segments.size();
        addExpression(startIndex, argumentEnds.getFirst(), true);
        List<Segment> templateSegments = segments.subList(firstSegmentIndex, segments.size());
        List<Integer> argumentIndexes = listArgumentIndexes(templateSegments);
        for (int index = 0; index < argumentIndexes.size(); index++) {
            int argumentIndex = argumentIndexes.get(index);
            // %I may add quotes to its argument.
            if (argumentIndex > 0
                    && !templateSegments
                            .get(index)
                            .fragments()
                            .getLast()
                            .specifier
                            .endsWith("I")
                    && argumentIndex < argumentEnds.size()
                    && Collections.frequency(argumentIndexes, argumentIndex) == 1) {
                linkOperand(
                        templateSegments.get(index).placeholder(),
                        argumentEnds.get(argumentIndex - 1) + 1,
                        argumentEnds.get(argumentIndex),
                        false);
            }
        }
    }

    /** Returns the argument that each placeholder inserts, or 0 for none. It is empty if a width or a computed part hides that. */
    private static List<Integer> listArgumentIndexes(List<Segment> templateSegments) {
        List<Integer> argumentIndexes = new ArrayList<>();
        int argumentIndex = 0;
        for (Segment segment : templateSegments) {
            Matcher specifier = SPECIFIER.matcher(
                    segment.fragments().isEmpty() ? "" : segment.fragments().getLast().specifier);
            if (!specifier.matches() || !specifier.group(2).isEmpty()) {
                return List.of();
            }
            boolean isPercentSign = specifier.group(3).equals("%");
            if (!isPercentSign) {
                argumentIndex = specifier.group(1) == null ? argumentIndex + 1 : Integer.parseInt(specifier.group(1));
            }
            argumentIndexes.add(isPercentSign ? 0 : argumentIndex);
        }
        return argumentIndexes;
    }

    /** The line breaks end a comment, as the computed value may. */
    private String addPlaceholder(boolean isQuoted) {
        String name = "\n" + PLACEHOLDER_MARK + commandIndex + "_" + segments.size() + "\n";
        String placeholder = isQuoted ? "'" + name + "'" : name;
        segments.add(new Segment(openFragments, placeholder));
        openFragments = new ArrayList<>();
        return placeholder;
    }

    /** A value that becomes part of a template can have specifiers, so it is not inserted as it is. */
    private void linkOperand(String placeholder, int startIndex, int limitIndex, boolean isTemplate) {
        Token operand = tokens.get(startIndex);
        if (!isTemplate && limitIndex == startIndex + 1 && (operand.isLabel() || operand.kind() == Token.Kind.STRING)) {
            operandsByPlaceholder.put(placeholder.replace("'", ""), operand);
        }
    }
}
