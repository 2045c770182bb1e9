package dev.ordo.sql.parser;

import dev.ordo.sql.ast.SourcePosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Replaces tokens of an SQL text, and keeps the rest as it was written. */
public final class TextEditor {
    private record Replacement(int end, String text) {}

    private final String source;
    private final List<Token> tokens;
    private final Map<Integer, Integer> tokenIndexesByOffset = new HashMap<>();
    private final Map<Integer, Replacement> replacementsByOffset = new TreeMap<>();

    public TextEditor(String source) {
        this.source = source;
        this.tokens = Lexer.tokenize(source);
        for (int index = 0; index < tokens.size(); index++) {
            tokenIndexesByOffset.put(tokens.get(index).start(), index);
        }
    }

    /** Returns {@code text} without the pair of parentheses that encloses all of it, if there is one. */
    public static String removeOuterParentheses(String text) {
        List<Token> tokens = Lexer.tokenize(text);
        int depth = 0;
        int index = 0;
        do {
            depth += tokens.get(index).is("(") ? 1 : tokens.get(index).is(")") ? -1 : 0;
            index++;
        } while (depth > 0 && index < tokens.size());
        boolean isEnclosed = index > 2 && index == tokens.size() - 1;
        return isEnclosed
                ? text.substring(tokens.get(1).start(), tokens.get(index - 2).end())
                : text;
    }

    /** Returns the tokens of the original text, END included. */
    public List<Token> getTokens() {
        return tokens;
    }

    public void replaceToken(Token token, String text) {
        replacementsByOffset.put(token.start(), new Replacement(token.end(), text));
    }

    /** Replaces the dotted name, such as {@code a.b} or {@code a.*}, that starts at {@code position}. */
    public void replaceName(SourcePosition position, String text) {
        replacementsByOffset.put(
                position.offset(),
                new Replacement(tokens.get(findNameEnd(position) - 1).end(), text));
    }

    /** Returns the index of the token at {@code position}. */
    public int getTokenIndex(SourcePosition position) {
        Integer index = tokenIndexesByOffset.get(position.offset());
        if (index == null) {
            throw new IllegalArgumentException("no token starts at offset=" + position.offset());
        }
        return index;
    }

    /** Returns the index of the token after the dotted name that starts at {@code position}. */
    public int findNameEnd(SourcePosition position) {
        int index = getTokenIndex(position) + 1;
        while (tokens.get(index).is(".")) {
            index += 2;
        }
        return index;
    }

    /** Replaces the tokens from {@code startIndex}, which is positive, up to {@code endIndex}. The range may be empty. */
    public void replaceTokens(int startIndex, int endIndex, String text) {
        replacementsByOffset.put(
                tokens.get(startIndex - 1).end(),
                new Replacement(tokens.get(endIndex - 1).end(), " " + text));
    }

    /** Returns the text with all replacements. */
    public String getText() {
        StringBuilder text = new StringBuilder();
        int offset = 0;
        for (Map.Entry<Integer, Replacement> entry : replacementsByOffset.entrySet()) {
            text.append(source, offset, entry.getKey());
            if (!text.isEmpty()
                    && !entry.getValue().text().startsWith(" ")
                    && Character.isLetterOrDigit(text.charAt(text.length() - 1))) {
                text.append(' '); // SELECT*FROM
            }
            text.append(entry.getValue().text());
            offset = entry.getValue().end();
            if (offset < source.length() && Character.isLetter(source.charAt(offset))) {
                text.append(' ');
            }
        }
        return text.append(source, offset, source.length()).toString();
    }
}
