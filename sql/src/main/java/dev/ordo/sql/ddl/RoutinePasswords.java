package dev.ordo.sql.ddl;

import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.TextEditor;
import dev.ordo.sql.parser.Token;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Replaces the passwords of the role statements in a new routine by their verifiers, since its body is stored and streamed. */
final class RoutinePasswords {
    /** Each level of strings doubles the quotes of an edited body. */
    private static final int MAX_NESTING_DEPTH = 3;

    private final DdlContext context;
    private final int nestingDepth;

    /** Whether the code is in the first argument of format. */
    private boolean isTemplate;

    private boolean isInRoleStatement;

    private RoutinePasswords(DdlContext context, boolean isTemplate, int nestingDepth) {
        this.context = context;
        this.isTemplate = isTemplate;
        this.nestingDepth = nestingDepth;
    }

    /** Returns text, which is that of statement, with verifiers. */
    static String replacePasswords(DdlStatement.CreateFunction statement, String text, DdlContext context) {
        if (!statement.body().toLowerCase(Locale.ROOT).contains("password")) {
            return text;
        }
        String body = new RoutinePasswords(context, false, 0).replaceInCode(statement.body());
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

    /** Edits code, which may continue the statement of the previous call, as the operands of a concatenation do. */
    private String replaceInCode(String code) {
        TextEditor editor;
        try {
            editor = new TextEditor(code);
        } catch (SqlException _) {
            return code; // It is a part of a string, or the validation of the routine reports the error.
        }
        List<Token> tokens = editor.getTokens();
        RoutinePasswords command = null;
        int parenthesisDepth = 0;
        for (int index = 1; index < tokens.size(); index++) {
            Token previous = tokens.get(index - 1);
            Token token = tokens.get(index);
            if (previous.is("execute") && nestingDepth < MAX_NESTING_DEPTH) {
                command = new RoutinePasswords(context, isTemplate, nestingDepth + 1);
                parenthesisDepth = 0;
            }
            if ((previous.is("create") || previous.is("alter"))
                    && (token.is("role") || token.is("user") || token.is("group"))) {
                isInRoleStatement = true;
            } else if (token.is(";")) {
                isInRoleStatement = false;
                command = null;
            } else if (token.is("using") || token.is("into") || token.is("loop")) {
                command = null;
            } else if (token.is("(") || token.is(")")) {
                parenthesisDepth += token.is("(") ? 1 : -1;
            } else if (token.kind() == Token.Kind.STRING) {
                String text = token.text();
                if (isInRoleStatement && previous.is("password")) {
                    text = replacePassword(text);
                } else if ((previous.is("as") || previous.is("do")) && nestingDepth < MAX_NESTING_DEPTH) {
                    text = new RoutinePasswords(context, isTemplate, nestingDepth + 1).replaceInCode(text);
                } else if (command != null) {
                    // The argument of another function, such as replace, can have a placeholder for a password.
                    boolean isFormat = parenthesisDepth == 1
                            && previous.is("(")
                            && tokens.get(index - 2).is("format");
                    command.isTemplate = isTemplate || isFormat;
                    text = parenthesisDepth == 0 || isFormat ? command.replaceInCode(text) : text;
                }
                if (!text.equals(token.text())) {
                    editor.replaceToken(token, quoteLike(code, token, text));
                }
            }
        }
        return editor.getText();
    }

    /** Keeps the dollar quotes of token, since format may insert other quotes between them. A verifier contains no such delimiter. */
    private static String quoteLike(String code, Token token, String text) {
        if (code.charAt(token.start()) != '$') {
            return Identifiers.quoteLiteral(text);
        }
        String delimiter = code.substring(token.start(), code.indexOf('$', token.start() + 1) + 1);
        return delimiter + text + delimiter;
    }

    private String replacePassword(String password) {
        return isTemplate && password.contains("%")
                ? password
                : Objects.requireNonNullElse(new RoleCommands(context).createVerifier(password), password);
    }
}
