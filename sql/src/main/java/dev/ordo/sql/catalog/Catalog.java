package dev.ordo.sql.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.ordo.sql.ast.ObjectName;
import dev.ordo.sql.ast.QualifiedName;
import dev.ordo.sql.ast.TypeName;
import dev.ordo.sql.catalog.ObjectIndex.ClassKey;
import dev.ordo.sql.catalog.ObjectIndex.MemberKey;
import dev.ordo.sql.catalog.ObjectIndex.NameKey;
import dev.ordo.sql.catalog.ObjectIndex.ReferenceKey;
import dev.ordo.sql.error.PostgresNames;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of the catalog. Lists of objects are in oid order.
 *
 * <p>A {@code searchPath} is a list of schema names, as {@link #expandSearchPath} returns it. Names
 * of schemas that do not exist are ignored, and pg_catalog comes first unless it is listed.
 */
public final class Catalog {
    /** The name of the only database. */
    public static final String DATABASE_NAME = "ordo";

    private final CatalogVersion version;
    final ObjectIndex objects;

    /** Empty unless a {@link CatalogStore} has loaded this catalog. */
    final CatalogSizes sizes;

    private final Supplier<Catalog> listedCatalog = Suppliers.memoize(this::removePendingMembers);

    private final Map<Integer, PartitionMap> partitionMapsByOid = new ConcurrentHashMap<>();

    Catalog(CatalogVersion version, ObjectIndex objects) {
        this(version, objects, CatalogSizes.EMPTY);
    }

    Catalog(CatalogVersion version, ObjectIndex objects, CatalogSizes sizes) {
        this.version = version;
        this.objects = objects;
        this.sizes = sizes;
    }

    /** Returns about how much heap this catalog takes, if a {@link CatalogStore} has loaded it. */
    public long estimateHeapBytes() {
        return sizes.heapBytes();
    }

    /** Returns {@code setting} with {@code $user} replaced by {@code roleName}. */
    public static List<String> expandSearchPath(List<String> setting, String roleName) {
        return setting.stream()
                .map(name -> name.equals("$user") ? roleName : name)
                .toList();
    }

    /** Returns the version, which identifies this catalog among all catalogs of the cluster. */
    public CatalogVersion getVersion() {
        return version;
    }

    /**
     * Returns whether the cluster version is below 6. SQL must then give the results, errors, keys and costs of release 0.4.0, its bugs
     * included, because sites of that release apply the same entries, and its logs and archives hold acknowledged outcomes.
     */
    public boolean hasVersion5Semantics() {
        return version.hasVersion5Semantics();
    }

    /** Returns all objects of {@code kind}. */
    public <T> List<T> getObjects(Class<T> kind) {
        return kind.isRecord()
                ? objects.findAll(new ClassKey(kind), kind)
                : objects.getAll().stream()
                        .filter(kind::isInstance)
                        .map(kind::cast)
                        .toList();
    }

    /**
     * As {@link #getObjects}, for DDL that searches for the users of an object which it changes or drops. Only a concurrent change
     * that has looked up that object conflicts with the search.
     */
    public <T> List<T> getPossibleUsers(Class<T> kind) {
        return new Catalog(version, objects.withLookups(null)).getObjects(kind);
    }

    /** Makes the result depend on the constraints of schema that are called name. */
    public void recordConstraintLookup(Schema schema, String name) {
        objects.recordKey(CertificationKeys.ofConstraints(schema.oid(), name));
    }

    /** Returns the unfinished changes of a table. */
    public List<SchemaChange> getSchemaChanges(int tableOid) {
        return objects.findAll(new ReferenceKey(SchemaChange.class, tableOid, 0), SchemaChange.class);
    }

    /** Returns the objects whose definitions are still stored as text. */
    public List<SchemaObject> listUnmigratedObjects() {
        return objects.findAll(new ObjectIndex.UnmigratedKey(), SchemaObject.class);
    }

    public @Nullable CatalogObject findObject(int oid) {
        return objects.find(oid);
    }

    /** Returns the object with {@code oid}, which exists and is of {@code kind}. */
    public <T> T getObject(int oid, Class<T> kind) {
        return kind.cast(requireNonNull(objects.find(oid), () -> "the catalog has no object with oid=" + oid));
    }

    public Table getTable(int oid) {
        return getObject(oid, Table.class);
    }

    public Schema getSchema(int oid) {
        return getObject(oid, Schema.class);
    }

    public @Nullable Schema findSchema(String name) {
        return objects.find(new NameKey(Schema.class, 0, name), Schema.class);
    }

    /** Returns the schema called {@code name}, or throws 3F000. */
    public Schema getSchema(String name) {
        Schema schema = findSchema(name);
        if (schema == null) {
            throw new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + name + "\" does not exist");
        }
        return schema;
    }

    public Role getRole(int oid) {
        return getObject(oid, Role.class);
    }

    public @Nullable Role findRole(String name) {
        return objects.find(new NameKey(Role.class, 0, name), Role.class);
    }

    /** Returns the role called {@code name}, or throws 42704. */
    public Role getRole(String name) {
        Role role = findRole(name);
        if (role == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist");
        }
        return role;
    }

    /** Returns the existing schemas in which {@code name} is looked up, in order. */
    public List<Schema> getCandidateSchemas(QualifiedName name, List<String> searchPath) {
        List<Schema> schemas = new ArrayList<>();
        if (name.schema() == null && !searchPath.contains("pg_catalog")) {
            schemas.add(getSchema(Schema.PG_CATALOG_OID));
        }
        for (String schemaName : name.schema() == null ? searchPath : List.of(name.schema())) {
            Schema schema = findSchema(schemaName);
            if (schema != null && !schemas.contains(schema)) {
                schemas.add(schema);
            }
        }
        return schemas;
    }

    private <T> @Nullable T findByName(
            Class<?> nameKind, Class<T> objectKind, QualifiedName name, List<String> searchPath) {
        for (Schema schema : getCandidateSchemas(name, searchPath)) {
            T object = objects.find(new NameKey(nameKind, schema.oid(), name.name()), objectKind);
            if (object != null) {
                if (nameKind != Index.class && object instanceof SchemaObject selected) {
                    SearchPathGuard.checkResolution(name, selected, searchPath, this);
                }
                return object;
            }
        }
        return null;
    }

    public @Nullable Relation findRelation(QualifiedName name, List<String> searchPath) {
        return findByName(Relation.class, Relation.class, name, searchPath);
    }

    /** Returns the table, view or sequence called {@code name}, or throws 42P01. */
    public Relation getRelation(QualifiedName name, List<String> searchPath) {
        Relation relation = findRelation(name, searchPath);
        if (relation == null
                && PostgresNames.RELATIONS.contains(
                        "pg_catalog".equals(name.schema()) ? name.name() : name.toString())) {
            throw SqlException.unsupported("the system relation " + name)
                    .withPosition(name.position().toErrorPosition());
        }
        if (relation == null) {
            throw new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist")
                    .withPosition(name.position().toErrorPosition());
        }
        return relation;
    }

    public @Nullable TableIndex findIndex(QualifiedName name, List<String> searchPath) {
        Table table = findByName(Index.class, Table.class, name, searchPath);
        return table == null
                ? null
                : new TableIndex(
                        table,
                        table.indexes().stream()
                                .filter(index -> index.name().equals(name.name()))
                                .findFirst()
                                .orElseThrow());
    }

    public @Nullable TableIndex findIndex(int oid) {
        Table table = findTableOfMember(oid);
        return table != null && table.findMember(oid) instanceof Index index ? new TableIndex(table, index) : null;
    }

    /** Returns the table that has the index or constraint {@code memberOid}, or null. */
    public @Nullable Table findTableOfMember(int memberOid) {
        return objects.find(new MemberKey(memberOid), Table.class);
    }

    /** Returns whether a relation or an index of the schema is called {@code name}. */
    public boolean hasRelationName(int schemaOid, String name) {
        return objects.find(new NameKey(Relation.class, schemaOid, name), Relation.class) != null
                || objects.find(new NameKey(Index.class, schemaOid, name), Table.class) != null;
    }

    /** Returns the foreign keys that refer to the table, its own included. */
    public List<ForeignKey> getReferencingKeys(int tableOid) {
        return objects.findAll(new ReferenceKey(Table.class, tableOid, 0), Table.class).stream()
                .flatMap(table -> table.foreignKeys().stream())
                .filter(key -> key.referencedTableOid() == tableOid)
                .toList();
    }

    /** Returns the partitions of the partitioned table with tableOid. */
    public PartitionMap getPartitionMap(int tableOid) {
        return partitionMapsByOid.computeIfAbsent(tableOid, _ -> new PartitionMap(this, getTable(tableOid)));
    }

    /** Returns the sequences that are OWNED BY the column. */
    public List<Sequence> getOwnedSequences(int tableOid, int columnId) {
        return objects.findAll(new ReferenceKey(Sequence.class, tableOid, columnId), Sequence.class);
    }

    /** Returns whether {@code sequence} generates the values of an identity column. */
    public boolean isIdentitySequence(Sequence sequence) {
        if (sequence.ownerTableOid() == 0) {
            return false;
        }
        Column column = getTable(sequence.ownerTableOid()).getColumn(sequence.ownerColumnId());
        // A former serial column also owns the sequence of its earlier default.
        return column.identity() != Column.Identity.NONE
                && (getOwnedSequences(sequence.ownerTableOid(), column.id()).size() == 1
                        || requireNonNull(column.defaultValue()).dependsOn(sequence.oid()));
    }

    /** Returns the sequence that generates the values of the column, if that is an identity column. */
    public Optional<Sequence> findIdentitySequence(int tableOid, int columnId) {
        return getOwnedSequences(tableOid, columnId).stream()
                .filter(this::isIdentitySequence)
                .findFirst();
    }

    /** Returns a copy with object in place of the one with its oid. Nothing is stored. */
    public Catalog withUnstoredObject(CatalogObject object) {
        return new Catalog(version, objects.withObject(object), sizes);
    }

    /**
     * Returns the catalog that system relations, catalog functions and reg types show. It lacks the indexes and constraints that
     * unfinished schema changes add: a migration that found one would skip its DDL, and the change can still fail.
     */
    public Catalog withoutPendingMembers() {
        return listedCatalog.get();
    }

    private Catalog removePendingMembers() {
        Catalog result = this;
        // The end of a change also changes its table.
        for (SchemaChange change : getPossibleUsers(SchemaChange.class)) {
            for (int memberOid : change.addsMembers() ? change.memberOids() : List.<Integer>of()) {
                Table table = result.getTable(change.tableOid());
                if (table.findMember(memberOid) != null) {
                    result = result.withUnstoredObject(table.withoutMember(memberOid));
                }
            }
        }
        return result;
    }

    /** Returns the functions and procedures called {@code name}, in search path order. */
    public List<Routine> getRoutines(QualifiedName name, List<String> searchPath) {
        List<Routine> routines = new ArrayList<>();
        for (Schema schema : getCandidateSchemas(name, searchPath)) {
            routines.addAll(objects.findAll(new NameKey(Routine.class, schema.oid(), name.name()), Routine.class));
        }
        return routines;
    }

    /** Returns the routine that {@code name} identifies, or null. Without argument types, the name must be unique. */
    public @Nullable Routine findRoutine(ObjectName name, List<String> searchPath) {
        List<Routine> routines = getRoutines(name.name(), searchPath);
        List<TypeName> typeNames = name.argumentTypes();
        if (typeNames != null && !routines.isEmpty()) {
            List<SqlType> types = typeNames.stream()
                    .map(typeName ->
                            findRowType(typeName, searchPath) != null ? Types.RECORD : getType(typeName, searchPath))
                    .toList();
            return routines.stream()
                    .filter(routine -> routine.hasInputTypes(types))
                    .filter(routine -> routine.getInputRelationOids()
                            .equals(typeNames.stream()
                                    .<@Nullable Relation>map(typeName -> findRowType(typeName, searchPath))
                                    .map(relation -> relation == null ? 0 : relation.oid())
                                    .toList()))
                    .findFirst()
                    .orElse(null);
        }
        if (routines.size() > 1) {
            throw new SqlException(SqlState.AMBIGUOUS_FUNCTION, "function name \"" + name.name() + "\" is not unique")
                    .withHint("Specify the argument list to select the function unambiguously.");
        }
        return routines.isEmpty() ? null : routines.getFirst();
    }

    public @Nullable EnumDefinition findEnum(QualifiedName name, List<String> searchPath) {
        return findByName(EnumDefinition.class, EnumDefinition.class, name, searchPath);
    }

    /** Returns the built-in, enum or enum array type with {@code oid}, or null. */
    public @Nullable SqlType findType(int oid) {
        if (findObject(oid) instanceof EnumDefinition definition) {
            return definition.toType();
        }
        // An enum's array type has the oid that follows the enum's.
        if (findObject(oid - 1) instanceof EnumDefinition definition && definition.arrayOid() == oid) {
            return definition.toType().arrayType();
        }
        return Types.findByOid(oid);
    }

    /** Returns the type called {@code typeName}, with its modifiers, or null. */
    public @Nullable SqlType findType(TypeName typeName, List<String> searchPath) {
        QualifiedName name = typeName.name();
        if (typeName.columnName() != null) {
            Column column = getRelation(name, searchPath).findColumn(typeName.columnName());
            if (column == null) {
                throw new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "column \"%s\" of relation \"%s\" does not exist".formatted(typeName.columnName(), name));
            }
            return column.type();
        }
        SqlType type =
                name.schema() == null || name.schema().equals("pg_catalog") ? Types.findByName(name.name()) : null;
        if (type == null) {
            EnumDefinition definition = findEnum(name, searchPath);
            if (definition == null) {
                return null;
            }
            type = definition.toType();
        }
        type = Types.applyModifiers(type, typeName.modifiers());
        return typeName.isArray() ? type.arrayType() : type;
    }

    /** Returns the relation whose row type {@code typeName} denotes, or null. */
    public @Nullable Relation findRowType(TypeName typeName, List<String> searchPath) {
        return typeName.isArray() || findType(typeName, searchPath) != null
                ? null
                : findRelation(typeName.name(), searchPath);
    }

    /** Returns the type called {@code typeName}, with its modifiers, or throws 42704 or 0A000. */
    public SqlType getType(TypeName typeName, List<String> searchPath) {
        SqlType type = findType(typeName, searchPath);
        if (type != null) {
            return type;
        }
        QualifiedName name = typeName.name();
        SqlException error;
        if (PostgresNames.TYPES.contains(name.name())) {
            error = SqlException.unsupported("the type " + name.name());
        } else if (findRelation(name, searchPath) != null) {
            error = SqlException.unsupported("the row type of \"" + name + "\" in this context");
        } else {
            error = new SqlException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
        }
        throw error.withPosition(name.position().toErrorPosition());
    }

    /** Returns the comment on a column, or on the object itself if {@code columnId} is 0. */
    public @Nullable Comment findComment(int objectOid, int columnId) {
        return objects.find(new ReferenceKey(Comment.class, objectOid, columnId), Comment.class);
    }

    /** Returns the name of {@code object} with its schema. */
    public QualifiedName getQualifiedName(SchemaObject object) {
        return new QualifiedName(getSchema(object.schemaOid()).name(), object.name());
    }

    /** Returns the search path of the expressions in the tables and routines of a schema, which no session affects. */
    public List<String> getDefinitionSearchPath(int schemaOid) {
        return List.of(getSchema(schemaOid).name(), "public");
    }
}
