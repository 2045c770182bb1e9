package dev.ordo.sql.system;

import static dev.ordo.sql.type.Types.BOOL;
import static dev.ordo.sql.type.Types.INT4;
import static dev.ordo.sql.type.Types.NAME;
import static dev.ordo.sql.type.Types.OID;
import static dev.ordo.sql.type.Types.REGCLASS;
import static dev.ordo.sql.type.Types.TEXT;

import com.google.common.base.Ascii;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Comment;
import dev.ordo.sql.catalog.ExportView;
import dev.ordo.sql.catalog.Index;
import dev.ordo.sql.catalog.Materialization;
import dev.ordo.sql.catalog.Privilege;
import dev.ordo.sql.catalog.Relation;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.catalog.Routine;
import dev.ordo.sql.catalog.Schema;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.catalog.Sequence;
import dev.ordo.sql.catalog.SequenceStore;
import dev.ordo.sql.catalog.Table;
import dev.ordo.sql.catalog.TableIndex;
import dev.ordo.sql.catalog.TableMember;
import dev.ordo.sql.catalog.TableTrigger;
import dev.ordo.sql.catalog.UpdatableView;
import dev.ordo.sql.catalog.View;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.function.FunctionDefinition;
import dev.ordo.sql.function.FunctionRegistry;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.sql.parser.Parser;
import dev.ordo.sql.system.FunctionList.Call;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import dev.ordo.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that read the catalog. Their context is a {@link dev.ordo.sql.catalog.CatalogContext}. */
public final class SystemFunctions {
    public static final List<FunctionDefinition> DEFINITIONS = createAll();

    private SystemFunctions() {}

    private static List<FunctionDefinition> createAll() {
        FunctionList functions = new FunctionList();
        addNameFunctions(functions);
        addDefinitionFunctions(functions);
        addCommentFunctions(functions);
        addSetReturningFunctions(functions);
        addAbsentFeatureFunctions(functions);
        PrivilegeFunctions.addAll(functions);
        functions.add(
                "pg_index_column_has_property",
                List.of(REGCLASS, INT4, TEXT),
                Types.BOOL,
                SystemFunctions::findKeyProperty);
        functions.add(
                "pg_relation_is_updatable",
                List.of(Types.REGCLASS, Types.BOOL),
                Types.INT4,
                SystemFunctions::computeUpdatability);
        PublicationCatalogs.addFunctions(functions);
        PartitionCatalogs.addFunctions(functions);
        InformationSchemaRoutines.addFunctions(functions);
        functions.add("pg_sequence_last_value", List.of(REGCLASS), Types.INT8, SystemFunctions::findLastValue);
        return functions.toList();
    }

    private static void addNameFunctions(FunctionList functions) {
        functions.add("current_database", List.of(), NAME, _ -> Catalog.DATABASE_NAME);
        functions.add("current_catalog", List.of(), NAME, _ -> Catalog.DATABASE_NAME);
        functions.add(
                "current_schema",
                List.of(),
                NAME,
                call -> listSchemas(call, false).stream().findFirst().orElse(null));
        functions.add("current_schemas", List.of(BOOL), NAME.arrayType(), call -> listSchemas(call, call.getFlag()));
        functions.add(
                "pg_encoding_to_char",
                List.of(INT4),
                NAME,
                call -> call.getInt(0) == SystemOids.UTF8_ENCODING ? "UTF8" : "");
        functions.add(
                "pg_get_userbyid",
                List.of(OID),
                NAME,
                call -> call.findObject() instanceof Role role
                        ? role.name()
                        : "unknown (OID=" + call.getValue(0) + ")");
        functions.add(FunctionList.create("format_type", List.of(OID, INT4), TEXT, SystemFunctions::formatType)
                .withNullArguments());
        functions.add(
                "oidvectortypes",
                List.of(Types.OIDVECTOR),
                TEXT,
                call -> Values.asList(call.getValue(0)).stream()
                        .map(oid -> call.getNames().findName(Types.REGTYPE, (Long) Objects.requireNonNull(oid)))
                        .collect(Collectors.joining(", ")));
        functions.add("pg_get_serial_sequence", List.of(TEXT, TEXT), TEXT, SystemFunctions::findSerialSequence);
        for (SqlType regType : List.of(
                REGCLASS, Types.REGTYPE, Types.REGPROC, Types.REGPROCEDURE, Types.REGNAMESPACE, Types.REGROLE)) {
            functions.add(
                    "to_" + regType.name(),
                    List.of(TEXT),
                    regType,
                    call -> call.getNames().findOid(regType, call.getText(0)));
        }
        functions.add("pg_collation_is_visible", List.of(OID), BOOL, _ -> true); // All collations are in pg_catalog.
        for (String kind : List.of("table", "type", "function")) {
            functions.add("pg_" + kind + "_is_visible", List.of(OID), BOOL, SystemFunctions::findVisibility);
        }
    }

    private static List<String> listSchemas(Call call, boolean includesImplicit) {
        List<String> searchPath = call.context().getExpandedSearchPath();
        return call.getCatalog().getCandidateSchemas(QualifiedName.of(""), searchPath).stream()
                .map(Schema::name)
                .filter(name -> includesImplicit || searchPath.contains(name))
                .toList();
    }

    private static @Nullable String formatType(Call call) {
        if (call.arguments()[0] == null) {
            return null;
        }
        SqlType type = call.getCatalog().findType(call.getInt(0));
        if (type == null) {
            return call.getInt(0) == 0 ? "-" : "???";
        }
        if (call.arguments()[1] != null && call.getInt(1) < 0) {
            return call.getNames().formatUnlimitedType(type);
        }
        return call.getNames().formatType(call.arguments()[1] == null ? type : type.withModifier(call.getInt(1)));
    }

    private static @Nullable String findSerialSequence(Call call) {
        Catalog catalog = call.getCatalog();
        Relation table = catalog.getRelation(
                Parser.parseQualifiedName(call.getText(0)), call.context().getExpandedSearchPath());
        return catalog
                .getOwnedSequences(table.oid(), table.getColumn(call.getText(1)).id())
                .stream()
                .map(sequence -> Identifiers.quote(catalog.getQualifiedName(sequence)))
                .findFirst()
                .orElse(null);
    }

    /** Returns the highest value that a site has reserved, or null if none has. */
    private static @Nullable Long findLastValue(Call call) {
        if (!(call.findObject() instanceof Sequence sequence)) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE, "the relation with OID " + call.getValue(0) + " is not a sequence");
        }
        AccessControl access = new AccessControl(
                call.getCatalog(), call.getCatalog().getRole(call.context().getRoleName()));
        if (!access.hasPrivilege(sequence, Privilege.USAGE)) {
            access.checkPrivilege(sequence, Privilege.SELECT);
        }
        SequenceStore.Counter counter = SequenceStore.readCounter(call.context().getTransaction(), sequence);
        return counter.isCalled() ? counter.lastValue() : null;
    }

    private static @Nullable Boolean findVisibility(Call call) {
        TableIndex index = call.getCatalog().findIndex(call.getInt(0));
        if (index != null) {
            return call.getNames().getIndexName(index).schema() == null;
        }
        SqlType type = call.getCatalog().findType(call.getInt(0));
        int oid = type != null && type.isArray() ? type.elementType().oid() : call.getInt(0);
        if (call.getCatalog().findObject(oid) instanceof SchemaObject object) {
            return call.getNames().getShortestName(object).schema() == null;
        }
        return type == null ? null : true;
    }

    private static void addDefinitionFunctions(FunctionList functions) {
        functions.addWithOptional(
                "pg_get_expr",
                List.of(Types.PG_NODE_TREE, OID),
                BOOL,
                TEXT,
                call -> call.getFormatter().formatNodeTree(call.getText(0), call.getFlag()));
        functions.addWithOptional("pg_get_triggerdef", List.of(OID), BOOL, TEXT, SystemFunctions::formatTrigger);
        functions.addWithOptional("pg_get_constraintdef", List.of(OID), BOOL, TEXT, SystemFunctions::formatConstraint);
        functions.add("pg_get_indexdef", List.of(OID), TEXT, call -> formatIndex(call, 0));
        functions.add("pg_get_indexdef", List.of(OID, INT4, BOOL), TEXT, call -> formatIndex(call, call.getInt(1)));
        functions.addWithOptional("pg_get_viewdef", List.of(OID), BOOL, TEXT, call -> formatView(call, call.getInt(0)));
        functions.addWithOptional(
                "pg_get_viewdef",
                List.of(TEXT),
                BOOL,
                TEXT,
                call -> formatView(call, (int) call.getNames().resolveOid(REGCLASS, call.getText(0))));
        functions.add(
                "pg_get_functiondef",
                List.of(OID),
                TEXT,
                call -> call.findObject() instanceof Routine routine
                        ? call.getFormatter().formatRoutine(routine)
                        : null);
        functions.add(
                "pg_get_function_result",
                List.of(OID),
                TEXT,
                call -> call.findObject() instanceof Routine routine
                        ? call.getFormatter().formatResult(routine)
                        : null);
        functions.add(
                "pg_get_function_sqlbody",
                List.of(OID),
                TEXT,
                call -> call.findObject() instanceof Routine routine
                        ? call.getFormatter().formatStandardBody(routine)
                        : null);
        functions.add("pg_get_function_arguments", List.of(OID), TEXT, call -> formatArguments(call, true));
        functions.add("pg_get_function_identity_arguments", List.of(OID), TEXT, call -> formatArguments(call, false));
    }

    private static @Nullable String formatArguments(Call call, boolean withDefaults) {
        return call.findObject() instanceof Routine routine
                ? call.getFormatter().formatArguments(routine, withDefaults)
                : null;
    }

    /** Returns the bits of the commands that can change the rows of a relation: 4 for UPDATE, 8 for INSERT and 16 for DELETE. */
    private static int computeUpdatability(Call call) {
        if (!(call.findObject() instanceof View view)) {
            return call.findObject() instanceof Table table && table.materialization() == null ? 28 : 0;
        }
        UpdatableView updatable =
                UpdatableView.tryCreate(call.getCatalog(), view, FunctionRegistry.getBuiltin()::isSetReturning);
        return updatable == null
                ? 0
                : view.columns().stream()
                                .anyMatch(column -> updatable.findTableColumn(call.getCatalog(), column.id()) != null)
                        ? 28
                        : 16;
    }

    private static @Nullable String formatView(Call call, int oid) {
        View view = Materialization.findDefinition(call.getCatalog().findObject(oid));
        return view == null ? null : call.getFormatter().formatView(view, call.getFlag());
    }

    private static @Nullable String formatTrigger(Call call) {
        ExportView.GeneratedColumn generated = ExportView.findColumn(call.getCatalog(), call.getInt(0));
        if (generated != null) {
            return call.getFormatter().formatSetExpression(generated.table(), generated.column());
        }
        TableTrigger entry = TriggerCatalogs.findTrigger(call.getCatalog(), call.getInt(0));
        return entry == null ? null : call.getFormatter().formatTrigger(entry.table(), entry.trigger(), call.getFlag());
    }

    private static @Nullable String formatConstraint(Call call) {
        Table table = call.getCatalog().findTableOfMember(call.getInt(0));
        TableMember member = table == null ? null : table.findMember(call.getInt(0));
        return table == null || member == null
                ? null
                : call.getFormatter().formatConstraint(table, member, call.getFlag());
    }

    /** Formats the key at the one-based {@code keyNumber}, or the whole index if that is 0. */
    private static @Nullable String formatIndex(Call call, int keyNumber) {
        TableIndex entry = call.getCatalog().findIndex(call.getInt(0));
        if (entry == null) {
            return null;
        }
        if (keyNumber == 0) {
            return call.getFormatter().formatIndex(entry, call.getFlag());
        }
        boolean exists = keyNumber > 0 && keyNumber <= entry.index().keys().size();
        return exists
                ? call.getFormatter()
                        .formatKey(
                                entry.table(), entry.index().getDeclaredKeys().get(keyNumber - 1), call.getFlag())
                : "";
    }

    private static void addCommentFunctions(FunctionList functions) {
        functions.addWithOptional(
                "obj_description",
                List.of(OID),
                NAME,
                TEXT,
                call -> findComment(
                        call,
                        Arrays.asList(call.arguments()).contains("pg_constraint")
                                        && call.getCatalog().findIndex(call.getInt(0)) != null
                                ? Comment.KEY_CONSTRAINT
                                : 0));
        functions.add("shobj_description", List.of(OID, NAME), TEXT, call -> findComment(call, 0));
        functions.add("col_description", List.of(OID, INT4), TEXT, call -> findComment(call, call.getInt(1)));
    }

    private static @Nullable String findComment(Call call, int columnId) {
        Comment comment = call.getCatalog().findComment(call.getInt(0), columnId);
        return comment == null ? null : comment.text();
    }

    /** Returns null if the index has no such key. */
    private static @Nullable Boolean findKeyProperty(Call call) {
        TableIndex found = call.getCatalog().findIndex(call.getInt(0));
        int position = call.getInt(1);
        if (found == null || position < 1 || position > found.index().keys().size()) {
            return null;
        }
        Index.Key key = found.index().getDeclaredKeys().get(position - 1);
        boolean isOrdered = found.index().getMethod().equals("btree");
        return switch (Ascii.toLowerCase(call.getText(2))) {
            case "orderable" -> isOrdered;
            case "asc" -> isOrdered && !key.descending();
            case "desc" -> key.descending();
            case "nulls_first" -> key.nullsFirst();
            case "nulls_last" -> isOrdered && !key.nullsFirst();
            default -> throw SqlException.unsupported("the index column property " + call.getText(2));
        };
    }

    private static void addSetReturningFunctions(FunctionList functions) {
        SqlType extension = SqlType.createRecord(List.of(
                new SqlType.Field("name", Types.NAME),
                new SqlType.Field("default_version", TEXT),
                new SqlType.Field("comment", TEXT)));
        functions.addSetReturning(
                "pg_available_extensions",
                List.of(),
                extension,
                (_, _) -> Stream.of("btree_gist", "pg_stat_statements", "pgcrypto", "plpgsql", "unaccent", "uuid-ossp")
                        .<@Nullable Object>map(name -> Arrays.asList(name, null, "built in, wholly or in part"))
                        .iterator());
        SqlType keyword = SqlType.createRecord(
                List.of(new SqlType.Field("word", TEXT), new SqlType.Field("catcode", Types.CHAR)));
        functions.addSetReturning(
                "pg_get_keywords",
                List.of(),
                keyword,
                (_, _) -> Identifiers.listReservedWords().stream()
                        .<@Nullable Object>map(word -> List.of(word, "R"))
                        .iterator());
        for (SqlType arrayType : List.of(Types.INT2VECTOR, Types.INT2.arrayType(), Types.OIDVECTOR, OID.arrayType())) {
            SqlType element = SqlType.createRecord(
                    List.of(new SqlType.Field("x", arrayType.elementType()), new SqlType.Field("n", INT4)));
            functions.addSetReturning("_pg_expandarray", List.of(arrayType), element, (_, arguments) -> {
                List<@Nullable Object> rows = new ArrayList<>();
                for (Object value : Values.asList(Objects.requireNonNull(arguments[0]))) {
                    rows.add(Arrays.asList(value, rows.size() + 1L));
                }
                return rows.iterator();
            });
        }
        SqlType option = SqlType.createRecord(
                List.of(new SqlType.Field("option_name", TEXT), new SqlType.Field("option_value", TEXT)));
        functions.addSetReturning(
                "pg_options_to_table",
                List.of(TEXT.arrayType()),
                option,
                (_, arguments) -> Values.asList(Objects.requireNonNull(arguments[0])).stream()
                        .<@Nullable Object>map(setting -> Arrays.asList(
                                Arrays.copyOf(String.valueOf(setting).split("=", 2), 2)))
                        .iterator());
    }

    /** Uses the smallest unit in which the rounded size is below 10,240. */
    private static String formatSize(long byteCount) {
        List<String> units = List.of("bytes", "kB", "MB", "GB", "TB", "PB");
        double size = (double) byteCount;
        int unitIndex = 0;
        while (Math.abs(size) >= 10_239.5 && unitIndex < units.size() - 1) {
            size /= 1024;
            unitIndex++;
        }
        return Long.signum(byteCount) * Math.round(Math.abs(size)) + " " + units.get(unitIndex);
    }

    /** Functions on objects that never exist. */
    private static void addAbsentFeatureFunctions(FunctionList functions) {
        Function<Call, @Nullable Object> returnNull = _ -> null;
        for (String name : List.of("pg_get_ruledef", "pg_get_statisticsobjdef_columns")) {
            functions.addWithOptional(name, List.of(OID), BOOL, TEXT, returnNull);
        }

        functions.add("pg_size_pretty", List.of(Types.INT8), TEXT, call -> formatSize((Long) call.getValue(0)));
        functions.add("pg_tablespace_location", List.of(OID), TEXT, _ -> "");

        functions.add("pg_my_temp_schema", List.of(), OID, _ -> 0);
        functions.add("pg_is_other_temp_schema", List.of(OID), BOOL, _ -> false);
    }
}
