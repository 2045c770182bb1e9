package dev.ordo.sql.catalog;

import com.google.common.base.CharMatcher;
import dev.ordo.sql.ast.Expression;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.SyntaxTrees;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the objects that string literals would name if their type were regclass, regtype, regproc or regprocedure. */
public final class LiteralReferences {
    private static final int MAX_NAME_LENGTH = 300;

    /** The functions on catalog objects, which the registry of built-in functions lacks. */
    private static final Pattern CATALOG_FUNCTION_NAME = Pattern.compile("setval|pg_.*");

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

    /** Returns whether the result, a cast, a column of table or a function's parameter can give a literal in tree such a type. */
    public static boolean mayHaveObjectLiteral(
            Object tree, SqlType resultType, @Nullable Relation table, Catalog catalog) {
        List<@Nullable SqlType> types = new ArrayList<>();
        types.add(resultType);
        SyntaxTrees.findAll(tree, TypeName.class)
                .forEach(type -> types.add(Types.findByName(type.name().name())));
        for (Expression.ColumnReference reference : SyntaxTrees.findAll(tree, Expression.ColumnReference.class)) {
            Column column = table == null ? null : table.findColumn(reference.name());
            types.add(column == null ? null : column.type());
        }
        for (Expression.FunctionCall call : SyntaxTrees.findAll(tree, Expression.FunctionCall.class)) {
            if (CATALOG_FUNCTION_NAME.matcher(call.name().name()).matches()) {
                return true;
            }
            FunctionRegistry.getBuiltin()
                    .getOverloads(call.name().name())
                    .forEach(function -> function.parameterTypes().forEach(types::add));
            catalog.getRoutines(call.name(), List.of())
                    .forEach(routine -> routine.parameters().forEach(parameter -> types.add(parameter.type())));
        }
        return types.stream().anyMatch(type -> type != null && type.scalarType().kind() == TypeKind.OBJECT_ID);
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
