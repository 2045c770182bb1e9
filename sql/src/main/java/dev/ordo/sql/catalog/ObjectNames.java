package dev.ordo.sql.catalog;

import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Types;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts between oids and names as one search path sees them, for regclass and the other reg types. */
public final class ObjectNames {
    public static final int ARRAY_INPUT_OID = 750;

    private static final String ARRAY_INPUT_NAME = "array_in";

    private final Catalog catalog;
    private final List<String> searchPath;

    public ObjectNames(Catalog catalog, List<String> searchPath) {
        this.catalog = catalog;
        this.searchPath = searchPath;
    }

    /** Returns the oid of the object that {@code regType} calls {@code text}, or throws if there is none. */
    public long resolveOid(SqlType regType, String text) {
        Integer oid = findOid(regType, text);
        if (oid != null) {
            return oid;
        }
        throw switch (regType.name()) {
            case "regclass" -> createUndefinedError(SqlState.UNDEFINED_TABLE, "relation", text);
            case "regtype" -> createUndefinedError(SqlState.UNDEFINED_OBJECT, "type", text);
            case "regnamespace" -> createUndefinedError(SqlState.INVALID_SCHEMA_NAME, "schema", text);
            case "regrole" -> createUndefinedError(SqlState.UNDEFINED_OBJECT, "role", text);
            default -> createUndefinedError(SqlState.UNDEFINED_FUNCTION, "function", text);
        };
    }

    /** As {@link #resolveOid}, but the index of an unfinished schema change does not exist. */
    public long resolveListedOid(SqlType regType, String text) {
        long oid = resolveOid(regType, text);
        if (catalog.findIndex((int) oid) != null
                && catalog.withoutPendingMembers().findIndex((int) oid) == null) {
            throw createUndefinedError(SqlState.UNDEFINED_TABLE, "relation", text);
        }
        return oid;
    }

    private static SqlException createUndefinedError(SqlState state, String kind, String text) {
        return new SqlException(state, kind + " \"" + text + "\" does not exist");
    }

    public @Nullable Integer findOid(SqlType regType, String text) {
        if (regType.isSameAs(Types.REGTYPE)) {
            SqlType type = findType(Parser.parseTypeName(text));
            return type == null ? null : type.oid();
        }
        if (regType.isSameAs(Types.REGPROCEDURE)) {
            return findRoutineOid(Parser.parseRoutineName(text));
        }
        QualifiedName name = Parser.parseQualifiedName(text);
        return switch (regType.name()) {
            case "regclass" -> resolveRelationOid(name);
            case "regnamespace" -> getOid(catalog.findSchema(name.name()));
            case "regrole" -> getOid(catalog.findRole(name.name()));
            default -> findRoutineOid(new ObjectName(ObjectName.Kind.FUNCTION, name));
        };
    }

    /** Also finds an array type by its name in pg_type, which is that of its element after an underscore. */
    private @Nullable SqlType findType(TypeName typeName) {
        SqlType type = catalog.findType(typeName, searchPath);
        QualifiedName name = typeName.name();
        return type != null || typeName.isArray() || !name.name().startsWith("_")
                ? type
                : catalog.findType(
                        new TypeName(
                                new QualifiedName(name.schema(), name.name().substring(1)), List.of(), true),
                        searchPath);
    }

    private @Nullable Integer findRoutineOid(ObjectName name) {
        if (name.name().name().equals(ARRAY_INPUT_NAME)) {
            return ARRAY_INPUT_OID;
        }
        Integer oid = getOid(catalog.findRoutine(name, searchPath));
        if (oid == null
                && !FunctionRegistry.getBuiltin()
                        .getOverloads(name.name().name())
                        .isEmpty()
                && Objects.requireNonNullElse(name.name().schema(), "pg_catalog")
                        .equals("pg_catalog")) {
            throw SqlException.unsupported("the OID of the built-in function " + name.name());
        }
        return oid;
    }

    private @Nullable Integer resolveRelationOid(QualifiedName name) {
        Integer oid = findRelationOid(name);
        if (oid != null && catalog.findObject(oid) instanceof Relation relation) {
            SearchPathGuard.checkResolution(name, relation, searchPath, catalog);
        }
        return oid;
    }

    private @Nullable Integer findRelationOid(QualifiedName name) {
        for (Schema schema : catalog.getCandidateSchemas(name, searchPath)) {
            QualifiedName qualified = new QualifiedName(schema.name(), name.name());
            Relation relation = catalog.findRelation(qualified, searchPath);
            if (relation != null) {
                return relation.oid();
            }
            TableIndex found = catalog.findIndex(qualified, searchPath);
            if (found != null) {
                return found.index().oid();
            }
        }
        return null;
    }

    private static @Nullable Integer getOid(@Nullable CatalogObject object) {
        return object == null ? null : object.oid();
    }

    /** Returns the text that {@code regType} prints for {@code oid}, or null if there is no such object. */
    public @Nullable String findName(SqlType regType, long oid) {
        Object object = catalog.findObject((int) oid);
        TableIndex index = catalog.findIndex((int) oid);
        SqlType type = catalog.findType((int) oid);
        return switch (regType.name()) {
            case "regclass" ->
                index != null
                        ? Identifiers.quote(getIndexName(index))
                        : object instanceof Relation relation ? formatRegclass(relation) : null;
            case "regtype" -> type != null ? formatType(type) : null;
            case "regnamespace" -> object instanceof Schema schema ? Identifiers.quote(schema.name()) : null;
            case "regrole" -> object instanceof Role role ? Identifiers.quote(role.name()) : null;
            case "regproc" ->
                object instanceof Routine routine ? format(routine) : oid == ARRAY_INPUT_OID ? ARRAY_INPUT_NAME : null;
            case "regprocedure" ->
                object instanceof Routine routine
                        ? format(routine) + "("
                                + String.join(
                                        ",",
                                        routine.getInputParameters().stream()
                                                .map(parameter -> formatType(parameter.type(), parameter.relationOid()))
                                                .toList())
                                + ")"
                        : null;
            default -> null;
        };
    }

    /** Dynamic SQL resolves this text again, so it has the schema if the guard of the search path would refuse it otherwise. */
    private String formatRegclass(Relation relation) {
        return SearchPathGuard.isRefused(relation, searchPath, catalog)
                ? Identifiers.quote(catalog.getQualifiedName(relation))
                : format(relation);
    }

    /** Returns the name of {@code object}, with its schema only if the search path does not find it. */
    public QualifiedName getShortestName(SchemaObject object) {
        QualifiedName name = QualifiedName.of(object.name());
        boolean isVisible = switch (object) {
            case Relation _ -> Objects.equals(findRelationOid(name), object.oid());
            case EnumDefinition _ ->
                Types.findByName(object.name()) == null
                        && object.equals(catalog.findEnum(name, SearchPathGuard.removeGuard(searchPath)));
            case Routine routine ->
                catalog.getRoutines(name, searchPath).stream()
                        .filter(other -> other.hasInputTypes(routine.getInputTypes()))
                        .limit(1)
                        .anyMatch(routine::equals);
        };
        return isVisible ? name : catalog.getQualifiedName(object);
    }

    public QualifiedName getIndexName(TableIndex found) {
        QualifiedName name = QualifiedName.of(found.index().name());
        return Objects.equals(findRelationOid(name), found.index().oid())
                ? name
                : new QualifiedName(catalog.getSchema(found.table().schemaOid()).name(), name.name());
    }

    public String format(SchemaObject object) {
        return Identifiers.quote(getShortestName(object));
    }

    /** Returns {@code type} as {@code format_type} prints it. */
    public String formatType(SqlType type) {
        SqlType element = type.scalarType();
        return catalog.findObject(element.oid()) instanceof EnumDefinition definition
                ? format(definition) + (type.isArray() ? "[]" : "")
                : type.toString();
    }

    /** Returns the name of the row type of relationOid, or of type if that is 0. */
    public String formatType(SqlType type, int relationOid) {
        return relationOid != 0 ? format(catalog.getObject(relationOid, Relation.class)) : formatType(type);
    }

    /** Returns the name of type for a cast that cuts no value. {@code character} would mean {@code character(1)}. */
    public String formatUnlimitedType(SqlType type) {
        return type.scalarType().kind() == TypeKind.PADDED_TEXT
                ? "bpchar" + (type.isArray() ? "[]" : "")
                : formatType(type.withoutModifier());
    }
}
