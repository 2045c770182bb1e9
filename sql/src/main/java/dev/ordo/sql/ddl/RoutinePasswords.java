package dev.ordo.sql.ddl;

import dev.ordo.sql.ast.DdlStatement;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.TextEditor;
import dev.ordo.sql.parser.Token;
import java.util.List;
import java.util.Locale;

/** Replaces the passwords of the role statements in a new routine by their verifiers, since its body is stored and streamed. */
final class RoutinePasswords {
    private RoutinePasswords() {}

    /** Returns text, which is that of statement, with verifiers. */
    static String replacePasswords(DdlStatement.CreateFunction statement, String text, DdlContext context) {
        if (!statement.body().toLowerCase(Locale.ROOT).contains("password")) {
            return text;
        }
        String body = replaceInBody(statement.body(), context);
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

    private static String replaceInBody(String body, DdlContext context) {
        TextEditor editor;
        try {
            editor = new TextEditor(body);
        } catch (SqlException _) {
            return body; // The validation of the routine reports the error.
        }
        List<Token> tokens = editor.getTokens();
        boolean isInRoleStatement = false;
        for (int index = 1; index < tokens.size(); index++) {
            Token previous = tokens.get(index - 1);
            Token token = tokens.get(index);
            if ((previous.is("create") || previous.is("alter"))
                    && (token.is("role") || token.is("user") || token.is("group"))) {
                isInRoleStatement = true;
            } else if (token.is(";")) {
                isInRoleStatement = false;
            } else if (isInRoleStatement && previous.is("password") && token.kind() == Token.Kind.STRING) {
                String verifier = new RoleCommands(context).createVerifier(token.text());
                if (verifier != null && !verifier.equals(token.text())) {
                    editor.replaceToken(token, Identifiers.quoteLiteral(verifier));
                }
            }
        }
        return editor.getText();
    }
}
