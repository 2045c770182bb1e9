package dev.ordo.sql.ddl;

import dev.ordo.sql.DdlSupport;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SourceExpression;
import dev.ordo.sql.ast.SourcePosition;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.NameRewriter;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.ConstantContext;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.TextEditor;
import dev.ordo.sql.parser.Token;
import dev.ordo.sql.system.ObjectNames;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TextFormat;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Rewrites a definition of oldCatalog so that it means the same under catalog.  */
record DefinitionRewriter(StoredDefinition definition, Catalog oldCatalog, Catalog catalog, DdlSupport support) {
    /** The names that start special syntax, unless they have a schema. */
    private static final Set<String> SPECIAL_CALL_NAMES = Set.of(
            "extract",
            "position",
            "substring",
            "overlay",
            "overlaps",
            "current_time",
            "current_timestamp",
            "localtime",
            "localtimestamp");

    /** Throws error unless the text that was being bound has caused it. */
    static void requireBindingError(SqlException error) {
        if (error.isTransient()) {
            throw error;
        }
    }

    /** Gives the functions, row types, regclass values and enum labels of names their full names in catalog. A built-in
     * function gets its schema if a routine has its name, or, with qualifiesAllCalls, if the call names no schema of catalog. */
    static void qualifyNames(TextEditor editor, ResolvedNames names, Catalog catalog, boolean qualifiesAllCalls) {
        for (ResolvedNames.CallTarget call : names.calls()) {
            QualifiedName name = call.name();
            if (!isPlainCall(editor, name)) {
                continue;
            }
            if (catalog.findObject(call.routineOid()) instanceof Routine routine) {
                editor.replaceName(name.position(), Identifiers.quote(catalog.getQualifiedName(routine)));
            } else if (qualifiesAllCalls
                    // A dump can define a body before the routine that it calls with a schema.
                    ? name.schema() == null || catalog.findSchema(name.schema()) == null
                    : catalog.getObjects(Routine.class).stream()
                            .anyMatch(routine -> routine.name().equals(name.name()))) {
                editor.replaceName(name.position(), Identifiers.quote(new QualifiedName("pg_catalog", name.name())));
            }
        }
        qualifyRelations(editor, names.rowTypeOids(), catalog);
        for (Token token : editor.getTokens()) {
            ResolvedNames.Literal literal = names.objectLiterals().get(token.start());
            String text = literal == null ? null : formatLiteral(literal, catalog);
            if (text != null) {
                editor.replaceToken(token, Identifiers.quoteLiteral(text));
            }
        }
    }

    private static boolean isPlainCall(TextEditor editor, QualifiedName name) {
        int index = editor.getTokenIndex(name.position());
        return name.schema() != null
                || (editor.getTokens().get(index).text().equals(name.name())
                        && editor.getTokens().get(index + 1).is("(")
                        && !SPECIAL_CALL_NAMES.contains(name.name()));
    }

    private static @Nullable String formatLiteral(ResolvedNames.Literal literal, Catalog catalog) {
        if (literal.type().isSameAs(Types.REGCLASS)) {
            return catalog.findObject(((Long) literal.value()).intValue()) instanceof Relation relation
                    ? Identifiers.quote(catalog.getQualifiedName(relation))
                    : null;
        }
        if (literal.type().kind() == TypeKind.OBJECT_ID) {
            long oid = (Long) literal.value();
            if (literal.type().isSameAs(Types.REGPROCEDURE)
                    && catalog.findObject((int) oid) instanceof Routine routine
                    && routine.getInputParameters().stream()
                            .anyMatch(parameter ->
                                    parameter.type().equals(Types.RECORD) && parameter.relationOid() == 0)) {
                return null; // Its printed name has the type record, and cannot be parsed.
            }
            SqlType named = catalog.findType((int) oid);
            boolean isUserDefined =
                    catalog.findObject(named != null ? named.scalarType().oid() : (int) oid) != null;
            return isUserDefined ? new ObjectNames(catalog, List.of()).findName(literal.type(), oid) : null;
        }
        SqlType type = catalog.findType(literal.type().oid());
        return type == null ? null : TextFormat.format(type, literal.value(), ConstantContext.INSTANCE);
    }

    /** Returns the new text of current, the definition in catalog, or null if it would not mean the same. */
    @Nullable
    String tryRewrite(StoredDefinition current) {
        // Column aliases go by position, so a statement that has them cannot outlast a dropped column.
        String text = definition.isStatement() ? tryRewrite(current, false) : null;
        return text != null ? text : tryRewrite(current, true);
    }

    private @Nullable String tryRewrite(StoredDefinition current, boolean usesColumnAliases) {
        try {
            String oldText = expandRecords(definition.isStatement() ? expandStars() : definition.getText());
            if (!usesColumnAliases) {
                oldText = makeColumnsExplicit(oldText);
            }
            if (oldText == null) {
                return null;
            }
            ResolvedNames names = definition.resolveNames(oldText, oldCatalog, support);
            String text = rewriteText(oldText, names, usesColumnAliases);
            text = AliasedFields.rewriteStoredText(text, current, catalog, support);
            return names.targets()
                            .equals(current.resolveNames(text, catalog, support).targets())
                    ? text
                    : null;
        } catch (SqlException e) {
            requireBindingError(e);
            return null;
        }
    }

    /**
     * Returns a text of the definition, a statement, in which a missing object can be replaced only by one of the same name in
     * the same place. Returns null if there is none.
     */
    @Nullable
    String tryWriteExplicitly() {
        String text = new DefinitionRewriter(definition, oldCatalog, oldCatalog, support).tryRewrite(definition, false);
        return text != null
                        && definition.resolveNames(text, oldCatalog, support).rowSources().stream()
                                .allMatch(source -> source.alias() == null
                                        || source.alias().columnNames().isEmpty())
                ? text
                : null;
    }

    /** Returns null if an inner item hides the name of one whose column text reads. */
    private @Nullable String makeColumnsExplicit(String text) {
        ResolvedNames names = definition.resolveNames(text, oldCatalog, support);
        TextEditor editor = new TextEditor(text);
        new StatementRewriter(editor, oldCatalog, catalog).makeColumnsExplicit(names);
        return names.targets()
                        .equals(definition
                                .resolveNames(editor.getText(), oldCatalog, support)
                                .targets())
                ? editor.getText()
                : null;
    }

    private String rewriteText(String text, ResolvedNames names, boolean usesColumnAliases) {
        TextEditor editor = new TextEditor(text);
        qualifyNames(editor, names, catalog, definition.isStatement());
        names.fields()
                .forEach((offset, origin) -> getColumns(catalog, origin.oid()).stream()
                        .filter(column -> column.id() == origin.columnId())
                        .forEach(column -> editor.replaceToken(
                                editor.getTokens().get(editor.getTokenIndex(new SourcePosition(offset))),
                                Identifiers.quote(column.name()))));
        NameRewriter rewriter = NameRewriter.createForRenames(oldCatalog, catalog);
        if (definition.owner() instanceof Table table && definition.kind() == DdlSupport.ExpressionKind.CHECK) {
            rewriteWholeRows(Parser.parseExpression(text), table, editor);
        }
        if (definition.expression() != null) {
            return rewriter.rewriteExpression(Parser.parseExpression(editor.getText()))
                    .text();
        }
        if (definition.isStatement()) {
            new StatementRewriter(editor, oldCatalog, catalog)
                    .rewriteNames(Parser.parseStatement(text).statement(), names);
        }
        ViewAliases aliases = new ViewAliases(text, editor);
        aliases.keepFunctionNames();
        aliases.removeSchemasFromColumns();
        if (usesColumnAliases) {
            for (ResolvedNames.RowSource source : names.rowSources()) {
                aliases.keepColumnNames(
                        source,
                        getColumns(oldCatalog, source.relationOid()),
                        getColumns(catalog, source.relationOid()));
            }
        } else {
            new StatementRewriter(editor, oldCatalog, catalog).renameItemColumns(names);
        }
        return aliases.keepResultNames(
                definition.isStatement()
                        ? rewriter.rewriteStatement(editor.getText())
                        : rewriter.rewriteQuery(editor.getText()));
    }

    /** Gives the references in expression to the row of oldTable its new name, and expands those in ROW. */
    private void rewriteWholeRows(SourceExpression expression, Table oldTable, TextEditor editor) {
        String name = Identifiers.quote(catalog.getTable(oldTable.oid()).name());
        for (Expression.ColumnReference reference : SyntaxTrees.findAll(expression, Expression.ColumnReference.class)) {
            if (oldTable.findColumn(reference.name()) == null) {
                editor.replaceName(reference.position(), name);
            }
        }
        SyntaxTrees.findAll(expression, Expression.Star.class)
                .forEach(star -> editor.replaceName(star.position(), name + ".*"));
        String columnNames = oldTable.columns().stream()
                .map(column -> Identifiers.quote(column.name()))
                .collect(Collectors.joining(", "));
        for (Expression.Row row : SyntaxTrees.findAll(expression, Expression.Row.class)) {
            for (Expression field : row.fields()) {
                if (field instanceof Expression.Star star) {
                    editor.replaceName(star.position(), columnNames);
                }
            }
        }
    }

    static List<Column> getColumns(Catalog catalog, int relationOid) {
        return catalog.findObject(relationOid) instanceof Relation relation ? relation.columns() : List.of();
    }

    /** Replaces each {@code (record).*} in source with the fields that it had. */
    private String expandRecords(String source) {
        String text = source;
        while (true) {
            List<ResolvedNames.RecordExpansion> expansions =
                    definition.resolveNames(text, oldCatalog, support).recordExpansions();
            if (expansions.isEmpty()) {
                return text;
            }
            int start = expansions.getFirst().selection().position().offset();
            int starOffset = expansions.getFirst().selection().fieldPosition().offset();
            String operand = text.substring(start, starOffset);
            text = expansions.getFirst().fieldNames().stream()
                    .map(name -> operand + Identifiers.quote(name))
                    .collect(Collectors.joining(", ", text.substring(0, start), " " + text.substring(starOffset + 1)));
        }
    }

    private String expandStars() {
        TextEditor editor = new TextEditor(definition.getText());
        definition
                .resolveNames(oldCatalog, support)
                .description()
                .starExpansions()
                .forEach((offset, columns) -> {
                    if (offset >= 0) {
                        editor.replaceName(new SourcePosition(offset), columns);
                    }
                });
        return editor.getText();
    }

    /** Writes the full name of each of relationOids at its source offset. */
    static void qualifyRelations(TextEditor editor, Map<Integer, Integer> relationOids, Catalog catalog) {
        relationOids.forEach((offset, oid) -> {
            if (catalog.findObject(oid) instanceof Relation relation) {
                editor.replaceName(new SourcePosition(offset), Identifiers.quote(catalog.getQualifiedName(relation)));
            }
        });
    }
}
