package dev.ordo.sql.ddl;

import com.google.common.collect.Iterables;
import dev.ordo.sql.ResolvedNames;
import dev.ordo.sql.analyzer.ColumnNames;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.FromItem;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SelectItem;
import dev.ordo.sql.ast.Statement;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.TextEditor;
import dev.ordo.sql.parser.Token;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Adds aliases to the query of a view, so that the query sees the names that it saw before a schema change. */
final class ViewAliases {
    private final Statement query;
    private final TextEditor editor;
    private final Set<String> usedNames = new HashSet<>();

    /** @param editor edits queryText */
    ViewAliases(String queryText, TextEditor editor) {
        this.query = Parser.parseStatement(queryText).statement();
        this.editor = editor;
        editor.getTokens().forEach(token -> usedNames.add(token.text()));
    }

    /** Makes the name of each function in FROM its alias, unless it has one. */
    void keepFunctionNames() {
        for (FromItem.Function function : SyntaxTrees.findAll(query, FromItem.Function.class)) {
            if (function.alias() == null) {
                replaceAlias(function.call().name(), null, List.of());
            }
        }
    }

    /** Shortens {@code schema.table.column}, which cannot refer to an alias. */
    void removeSchemasFromColumns() {
        for (Expression.ColumnReference column : SyntaxTrees.findAll(query, Expression.ColumnReference.class)) {
            if (column.schema() != null) {
                editor.replaceName(
                        column.position(), Identifiers.quote(new QualifiedName(column.table(), column.name())));
            }
        }
    }

    /** Gives the newColumns of source the names that they had as oldColumns, and the added ones names that the query lacks. */
    void keepColumnNames(ResolvedNames.RowSource source, List<Column> oldColumns, List<Column> newColumns) {
        if (oldColumns.equals(newColumns)) {
            return;
        }
        List<String> oldAliases =
                source.alias() == null ? List.of() : source.alias().columnNames();
        List<String> aliases = new ArrayList<>();
        for (Column column : newColumns) {
            int index = Iterables.indexOf(oldColumns, old -> old.id() == column.id());
            aliases.add(
                    index < 0
                            ? createUnusedName()
                            : index < oldAliases.size()
                                    ? oldAliases.get(index)
                                    : oldColumns.get(index).name());
        }
        oldAliases.stream().skip(oldColumns.size()).forEach(aliases::add); // WITH ORDINALITY
        replaceAlias(source.name(), source.alias(), aliases);
    }

    private String createUnusedName() {
        for (int number = 1; ; number++) {
            if (usedNames.add("unused_" + number)) {
                return "unused_" + number;
            }
        }
    }

    /** Gives columnNames to the item of FROM that starts with name and has alias. */
    private void replaceAlias(QualifiedName name, FromItem.@Nullable Alias alias, List<String> columnNames) {
        List<Token> tokens = editor.getTokens();
        int start = skipParentheses(editor.findNameEnd(name.position()));
        start += tokens.get(start).is("*") ? 1 : tokens.get(start).is("with") ? 2 : 0;
        int end = alias == null
                ? start
                : skipParentheses(start + (tokens.get(start).is("as") ? 2 : 1));
        editor.replaceTokens(
                start,
                end,
                "AS " + Identifiers.quote(alias == null ? name.name() : alias.name())
                        + (columnNames.isEmpty()
                                ? ""
                                : columnNames.stream()
                                        .map(Identifiers::quote)
                                        .collect(Collectors.joining(", ", "(", ")"))));
    }

    /** Returns the index of the token after the parentheses that open at startIndex, or startIndex if none do. */
    private int skipParentheses(int startIndex) {
        List<Token> tokens = editor.getTokens();
        int index = startIndex;
        for (int depth = 0;
                depth > 0 || (index == startIndex && tokens.get(index).is("("));
                index++) {
            depth += tokens.get(index).is("(") ? 1 : tokens.get(index).is(")") ? -1 : 0;
        }
        return index;
    }

    /** Returns newText, a rewritten version of the query, with the old name for each result column at any level. */
    String keepResultNames(String newText) {
        List<SelectItem> oldItems = SyntaxTrees.findAll(query, SelectItem.class);
        List<SelectItem> items =
                SyntaxTrees.findAll(Parser.parseStatement(newText).statement(), SelectItem.class);
        TextEditor resultEditor = new TextEditor(newText);
        for (int i = 0; i < items.size(); i++) {
            SelectItem item = items.get(i);
            String oldName = ColumnNames.deriveName(oldItems.get(i).expression());
            if (item.alias() == null && !oldName.equals(ColumnNames.deriveName(item.expression()))) {
                int index = resultEditor.getTokenIndex(item.nextPosition());
                resultEditor.replaceTokens(index, index, "AS " + Identifiers.quote(oldName));
            }
        }
        return resultEditor.getText();
    }
}
