package dev.ordo.sql.catalog;

import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.ast.WithClause;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.TextEditor;
import dev.ordo.sql.parser.Token;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the names of catalog objects in stored SQL text. The catalog stores names with their
 * schema, so that they do not depend on a session's search path, and rewrites them on a rename.
 *
 * @param catalog resolves the names in the text, with {@code searchPath}
 * @param nameMapper gives the name to write for an object
 */
public record NameRewriter(Catalog catalog, List<String> searchPath, Function<SchemaObject, QualifiedName> nameMapper) {
    private static final Set<String> SEQUENCE_FUNCTIONS = Set.of("nextval", "currval");

    /** Creates a rewriter from the names of {@code oldCatalog} to those of {@code catalog}. */
    public static NameRewriter createForRenames(Catalog oldCatalog, Catalog catalog) {
        return new NameRewriter(
                oldCatalog,
                List.of(),
                object -> catalog.findObject(object.oid()) instanceof SchemaObject current
                        ? catalog.getQualifiedName(current)
                        : oldCatalog.getQualifiedName(object));
    }

    /** Returns the enum types, functions and sequences that the stored {@code expression} names. */
    public static List<SchemaObject> findReferences(Catalog catalog, SourceExpression expression) {
        List<SchemaObject> references = new ArrayList<>();
        new NameRewriter(catalog, List.of(), object -> {
                    references.add(object);
                    return catalog.getQualifiedName(object);
                })
                .rewriteExpression(expression);
        return references;
    }

    /** Rewrites the names of enum types, user-defined functions and sequences in {@code expression}. */
    public SourceExpression rewriteExpression(SourceExpression expression) {
        String text = expression.text();
        return Parser.parseExpression(
                rewriteText(text, Parser.parseExpression(text).expression()));
    }

    /** As {@link #rewriteExpression}, and also the relations that have a schema; the others are WITH queries. */
    public String rewriteQuery(String queryText) {
        return rewriteText(queryText, Parser.parseQuery(queryText));
    }

    /** As {@link #rewriteQuery} for any statement, and also its targets and the relations that no WITH query may hide. */
    public String rewriteStatement(String statementText) {
        Statement statement = Parser.parseStatement(statementText).statement();
        List<QualifiedName> names = new ArrayList<>();
        SyntaxTrees.findAll(statement, FromItem.Relation.class).stream()
                .map(FromItem.Relation::name)
                .filter(name -> name.schema() == null && !mayDenoteWithQuery(name, statement))
                .forEach(names::add);
        TextEditor editor = new TextEditor(statementText);
        SyntaxTrees.findAll(statement, DmlStatement.Insert.class)
                .forEach(insert -> replaceRelationName(editor, insert.table(), insert.alias() != null));
        SyntaxTrees.findAll(statement, DmlStatement.Update.class)
                .forEach(update -> replaceRelationName(editor, update.table(), update.alias() != null));
        SyntaxTrees.findAll(statement, DmlStatement.Delete.class)
                .forEach(delete -> replaceRelationName(editor, delete.table(), delete.alias() != null));
        names.forEach(name -> replaceName(editor, name, catalog.findRelation(name, searchPath)));
        for (TypeName type : SyntaxTrees.findAll(statement, TypeName.class)) {
            replaceName(editor, type.name(), catalog.findRowType(type, searchPath));
        }
        // Only the types of its arguments could tell which overload a call denotes.
        return rewriteText(
                editor,
                statement,
                overloads -> overloads.stream()
                                .map(routine -> Identifiers.quote(nameMapper.apply(routine)))
                                .distinct()
                                .count()
                        == 1);
    }

    /** A WITH query that is not recursive does not see itself. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean mayDenoteWithQuery(QualifiedName name, Statement statement) {
        return SyntaxTrees.findAll(statement, WithClause.class).stream()
                .anyMatch(with -> with.expressions().stream()
                        .anyMatch(query -> query.name().equals(name.name())
                                && (with.isRecursive()
                                        || SyntaxTrees.findAll(query.statement(), FromItem.Relation.class).stream()
                                                .noneMatch(item -> item.name() == name))));
    }

    private String rewriteText(String text, Object tree) {
        return rewriteText(new TextEditor(text), tree, overloads -> !overloads.isEmpty());
    }

    private String rewriteText(TextEditor editor, Object tree, Predicate<List<Routine>> isCallRewritten) {
        for (TypeName type : SyntaxTrees.findAll(tree, TypeName.class)) {
            replaceName(editor, type.name(), findEnum(type));
        }
        for (Expression.FunctionCall call : SyntaxTrees.findAll(tree, Expression.FunctionCall.class)) {
            List<Routine> routines = catalog.getRoutines(call.name(), searchPath);
            boolean canBeBuiltin = call.name().schema() == null
                    && !FunctionRegistry.getBuiltin()
                            .getOverloads(call.name().name())
                            .isEmpty();
            if (!canBeBuiltin && isCallRewritten.test(routines)) {
                replaceName(editor, call.name(), routines.getFirst());
            }
        }
        for (FromItem.Relation item : SyntaxTrees.findAll(tree, FromItem.Relation.class)) {
            if (item.name().schema() != null) {
                replaceRelationName(editor, item.name(), item.alias() != null);
            }
        }
        rewriteRelationLiterals(editor);
        return editor.getText();
    }

    /** Unless hasAlias, a renamed relation gets its old name as an alias, which its columns may use as a qualifier. */
    private void replaceRelationName(TextEditor editor, QualifiedName oldName, boolean hasAlias) {
        Relation relation = catalog.findRelation(oldName, searchPath);
        if (relation != null) {
            QualifiedName name = nameMapper.apply(relation);
            boolean needsAlias = !hasAlias && !name.name().equals(oldName.name());
            editor.replaceName(
                    oldName.position(),
                    Identifiers.quote(name) + (needsAlias ? " AS " + Identifiers.quote(oldName.name()) : ""));
        }
    }

    private void replaceName(TextEditor editor, QualifiedName name, @Nullable SchemaObject object) {
        if (object != null) {
            editor.replaceName(name.position(), Identifiers.quote(nameMapper.apply(object)));
        }
    }

    /** Rewrites the literals that are cast to regclass or regtype, or passed to a sequence function. */
    private void rewriteRelationLiterals(TextEditor editor) {
        List<Token> tokens = editor.getTokens();
        for (int index = 0; index + 2 < tokens.size(); index++) {
            Token token = tokens.get(index);
            boolean isCast = (tokens.get(index + 1).is("::")
                            || (tokens.get(index + 1).is("as")
                                    && index >= 2
                                    && tokens.get(index - 2).is("cast")))
                    && Set.of("regclass", "regtype")
                            .contains(tokens.get(index + 2).text())
                    && !tokens.get(index + 3).is("[");
            boolean isArgument = index >= 2
                    && SEQUENCE_FUNCTIONS.contains(tokens.get(index - 2).text())
                    && tokens.get(index - 1).is("(")
                    && tokens.get(index + 1).is(")");
            if (token.kind() == Token.Kind.STRING
                    && isCast
                    && tokens.get(index + 2).text().equals("regtype")) {
                rewriteTypeLiteral(editor, token);
            } else if (token.kind() == Token.Kind.STRING && (isCast || isArgument)) {
                Relation relation = catalog.findRelation(Parser.parseQualifiedName(token.text()), searchPath);
                if (relation != null) {
                    String literal = Identifiers.quoteLiteral(Identifiers.quote(nameMapper.apply(relation)));
                    editor.replaceToken(token, isCast ? literal : literal + "::regclass");
                }
            }
        }
    }

    private void rewriteTypeLiteral(TextEditor editor, Token literal) {
        if (literal.text().matches("[-0-9\\s]*")) {
            return; // An OID.
        }
        TypeName type = Parser.parseTypeName(literal.text());
        EnumDefinition definition = findEnum(type);
        if (definition != null) {
            editor.replaceToken(
                    literal,
                    Identifiers.quoteLiteral(
                            Identifiers.quote(nameMapper.apply(definition)) + (type.isArray() ? "[]" : "")));
        }
    }

    private @Nullable EnumDefinition findEnum(TypeName type) {
        return type.name().schema() != null || Types.findByName(type.name().name()) == null
                ? catalog.findEnum(type.name(), searchPath)
                : null;
    }
}
