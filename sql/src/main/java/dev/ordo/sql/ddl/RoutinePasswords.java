package dev.ordo.sql.ddl;

import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.TextEditor;
import dev.ordo.sql.parser.Token;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replaces the passwords of the role statements in a new routine by their verifiers, since its body is stored and streamed. */
final class RoutinePasswords {
    /** Each level of strings doubles the quotes of an edited body. */
    private static final int MAX_NESTING_DEPTH = 3;

    private final DdlContext context;

    /** The whole passwords that have a placeholder of a {@link DynamicCommand}. */
    private final Set<String> passwordPlaceholders = new HashSet<>();

    private int commandCount;

    private RoutinePasswords(DdlContext context) {
        this.context = context;
    }

    /** Returns text, which is that of statement, with verifiers. */
    static String replacePasswords(DdlStatement.CreateFunction statement, String text, DdlContext context) {
        if (!statement.body().toLowerCase(Locale.ROOT).contains("password")) {
            return text;
        }
        String body = new RoutinePasswords(context).replaceInCode(statement.body(), 0);
        if (body.equals(statement.body())) {
            return text;
        }
        TextEditor editor = new TextEditor(text);
        editor.getTokens().stream()
                .filter(token ->
                        token.kind() == Token.Kind.STRING && token.text().equals(statement.body()))
                .forEach(token -> editor.replaceToken(token, Identifiers.quoteLiteral(body)));
        return editor.getText();
    }

    private String replaceInCode(String code, int nestingDepth) {
        TextEditor editor;
        try {
            editor = new TextEditor(code);
        } catch (SqlException _) {
            return code; // It is a part of a string, or the validation of the routine reports the error.
        }
        List<Token> tokens = editor.getTokens();
        Map<Token, String> newTexts = new HashMap<>();
        Set<Token> passwordVariables = new HashSet<>();
        boolean isInRoleStatement = false;
        for (int index = 1; index < tokens.size(); index++) {
            Token previous = tokens.get(index - 1);
            Token token = tokens.get(index);
            if (previous.is("execute") && nestingDepth < MAX_NESTING_DEPTH) {
                DynamicCommand command = new DynamicCommand(tokens, index, commandCount++);
                replaceInCommand(command, nestingDepth + 1, newTexts, passwordVariables);
                index = command.getEndIndex();
                isInRoleStatement = false;
            } else if ((previous.is("create") || previous.is("alter"))
                    && (token.is("role") || token.is("user") || token.is("group"))) {
                isInRoleStatement = true;
            } else if (token.is(";")) {
                isInRoleStatement = false;
            } else if (token.kind() == Token.Kind.STRING) {
                if (isInRoleStatement && previous.is("password")) {
                    newTexts.put(token, replacePassword(token.text()));
                } else if ((previous.is("as") || previous.is("do")) && nestingDepth < MAX_NESTING_DEPTH) {
                    newTexts.put(token, replaceInCode(token.text(), nestingDepth + 1));
                }
            }
        }
        for (Token variable : passwordVariables) {
            Token initializer = findSoleInitializer(tokens, variable.text(), passwordVariables);
            if (initializer != null) {
                newTexts.computeIfAbsent(initializer, _ -> replaceOperand(initializer));
            }
        }
        newTexts.forEach((token, text) -> {
            if (!text.equals(token.text())) {
                editor.replaceToken(token, quoteLike(code, token, text));
            }
        });
        return editor.getText();
    }

    /** Adds the new texts of the strings of command, and the variables whose values are whole passwords in it. */
    private void replaceInCommand(
            DynamicCommand command, int nestingDepth, Map<Token, String> newTexts, Set<Token> passwordVariables) {
        newTexts.putAll(command.editText(text -> replaceInCode(text, nestingDepth)));
        command.getOperandsByPlaceholder().forEach((placeholder, operand) -> {
            if (!passwordPlaceholders.remove(placeholder)) {
                return;
            }
            if (operand.kind() == Token.Kind.STRING) {
                newTexts.put(operand, replaceOperand(operand));
            } else {
                passwordVariables.add(operand);
            }
        });
    }

    /** Returns the string in {@code name text := '...';}, unless name also occurs outside passwordVariables. */
    private static @Nullable Token findSoleInitializer(List<Token> tokens, String name, Set<Token> passwordVariables) {
        List<Token> otherUses = tokens.stream()
                .filter(token -> token.isLabel() && token.text().equals(name) && !passwordVariables.contains(token))
                .toList();
        int nameIndex = otherUses.size() == 1 ? tokens.indexOf(otherUses.getFirst()) : 0;
        if (nameIndex == 0 || !isAny(tokens.get(nameIndex - 1), "declare", ";")) {
            return null;
        }
        int typeIndex = nameIndex + (tokens.get(nameIndex + 1).is("constant") ? 2 : 1);
        return typeIndex + 3 < tokens.size()
                        && isAny(tokens.get(typeIndex), "text", "varchar")
                        && isAny(tokens.get(typeIndex + 1), ":=", "=", "default")
                        && tokens.get(typeIndex + 2).kind() == Token.Kind.STRING
                        && tokens.get(typeIndex + 3).is(";")
                ? tokens.get(typeIndex + 2)
                : null;
    }

    private static boolean isAny(Token token, String... texts) {
        return Stream.of(texts).anyMatch(token::is);
    }

    /** Keeps the dollar quotes of token if text allows that, since format may insert other quotes between them. */
    private static String quoteLike(String code, Token token, String text) {
        if (code.charAt(token.start()) == '$') {
            String delimiter = code.substring(token.start(), code.indexOf('$', token.start() + 1) + 1);
            if ((text + delimiter).indexOf(delimiter) == text.length()) {
                return delimiter + text + delimiter;
            }
        }
        return Identifiers.quoteLiteral(text);
    }

    /** A command may insert operand between quotes as it is, where a quote or a backslash would stand for something else. */
    private String replaceOperand(Token operand) {
        String text = operand.text();
        return text.contains("'") || text.contains("\\") ? text : replacePassword(text);
    }

    private String replacePassword(String password) {
        if (DynamicCommand.hasPlaceholder(password)) {
            passwordPlaceholders.add(password);
            return password;
        }
        if (RoleCommands.isMd5Hash(password)) {
            return password; // Its statement raises 0A000, but may never run.
        }
        return Objects.requireNonNullElse(new RoleCommands(context).createVerifier(password), password);
    }
}
