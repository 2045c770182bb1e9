package dev.ordo.sql.catalog;

import com.google.common.base.CharMatcher;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the objects that string literals would name if their type were regclass, regtype, regproc or regprocedure. */
public final class LiteralReferences {
    private static final int MAX_NAME_LENGTH = 300;

    private LiteralReferences() {}

    public static List<SchemaObject> findObjects(Object tree, Catalog catalog, List<String> searchPath) {
        List<SchemaObject> objects = new ArrayList<>();
        for (Expression.StringLiteral literal : SyntaxTrees.findAll(tree, Expression.StringLiteral.class)) {
            QualifiedName name = tryParseName(literal.value());
            if (name != null) {
                Stream.<@Nullable SchemaObject>of(
                                catalog.findRelation(name, searchPath), catalog.findEnum(name, searchPath))
                        .filter(object -> object != null && !(object instanceof SystemRelation))
                        .forEach(objects::add);
                objects.addAll(catalog.getRoutines(name, searchPath));
            }
        }
        return objects;
    }

    private static @Nullable QualifiedName tryParseName(String text) {
        int suffixIndex = CharMatcher.anyOf("([").indexIn(text);
        String name = suffixIndex < 0 || text.endsWith("\"") ? text : text.substring(0, suffixIndex);
        try {
            return name.length() > MAX_NAME_LENGTH ? null : Parser.parseQualifiedName(name);
        } catch (SqlException _) {
            return null;
        }
    }
}
