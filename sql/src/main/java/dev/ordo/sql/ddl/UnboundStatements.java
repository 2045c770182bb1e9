package dev.ordo.sql.ddl;

import dev.ordo.sql.ast.DmlStatement;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.catalog.Column;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.parser.Lexer;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.parser.Token;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks the statements of {@link StandardBodies} that name a missing object, and therefore cannot be rewritten. */
final class UnboundStatements {
    private UnboundStatements() {}

    /** Returns whether the change from old to relation renames a column that text may name, or shifts one that it inserts. */
    static boolean mayChangeMeaning(String text, Relation old, Relation relation) {
        Set<String> words = Lexer.tokenize(text).stream().map(Token::text).collect(Collectors.toSet());
        Map<Integer, String> namesById =
                relation.columns().stream().collect(Collectors.toMap(Column::id, Column::name));
        return words.contains(old.name())
                && old.columns().stream()
                        .anyMatch(column -> namesById.containsKey(column.id())
                                ? !column.name().equals(namesById.get(column.id())) && words.contains(column.name())
                                : insertsByPosition(text, old));
    }

    private static boolean insertsByPosition(String text, Relation table) {
        return SyntaxTrees.findAll(Parser.parseStatement(text).statement(), DmlStatement.Insert.class).stream()
                .anyMatch(insert -> insert.columns().isEmpty()
                        && insert.source() != null
                        && insert.table().name().equals(table.name()));
    }
}
