package dev.ordo.sql.catalog;

import com.google.common.base.Suppliers;
import dev.ordo.sql.bound.BoundExpression;
import dev.ordo.sql.bound.BoundTreeCodec;
import dev.ordo.sql.bound.Dependency;
import dev.ordo.sql.bound.InvalidDefinition;
import dev.ordo.sql.type.SqlType;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A bound tree in the catalog. It stays encoded until it is used, because its enum and row types depend on other objects. */
public final class StoredTree {
    private final Supplier<byte[]> encoding;
    private final @Nullable DefinitionText source;

    private StoredTree(Supplier<byte[]> encoding, @Nullable DefinitionText source) {
        this.encoding = encoding;
        this.source = source;
    }

    public static StoredTree of(Object tree) {
        return ofEncoding(BoundTreeCodec.encode(tree));
    }

    static StoredTree ofEncoding(byte[] encoding) {
        return new StoredTree(() -> encoding, null);
    }

    /** Creates a definition that is still stored as source, and that binder binds at its first use. */
    public static StoredTree ofText(DefinitionText source, Supplier<Object> binder) {
        return new StoredTree(Suppliers.memoize(() -> BoundTreeCodec.encode(binder.get())), source);
    }

    /** As the other overload, for a definition that has no catalog to be bound in yet. */
    public static StoredTree ofText(DefinitionText source) {
        return ofText(source, () -> {
            throw new IllegalStateException("the catalog has no reader for the definition: " + source.text());
        });
    }

    /** Returns null unless the definition awaits its migration. */
    public @Nullable DefinitionText findSource() {
        return source;
    }

    /** Returns a copy of this unmigrated index expression with {@link DefinitionText#hasOutdatedResults}. */
    public StoredTree withOutdatedResults() {
        return new StoredTree(
                encoding, new DefinitionText(Objects.requireNonNull(source).text(), List.of(), List.of(), true));
    }

    /** Returns a copy that is stored as its tree. */
    public StoredTree withoutSource() {
        return ofEncoding(getEncoding());
    }

    byte[] getEncoding() {
        return encoding.get();
    }

    /** Returns the tree with the types of catalog. It may be an {@link InvalidDefinition}. */
    public Object decode(Catalog catalog) {
        return BoundTreeCodec.decode(getEncoding(), new BoundTreeCodec.TypeResolver() {
            @Override
            public SqlType getType(int oid) {
                return Objects.requireNonNull(catalog.findType(oid), () -> "the catalog has no type with oid=" + oid);
            }

            @Override
            public SqlType getRowType(int relationOid) {
                return RowTypes.getRowType(catalog.getObject(relationOid, Relation.class));
            }
        });
    }

    /** Returns the tree with the types of catalog, or throws the error of an {@link InvalidDefinition}. */
    public <T> T decode(Catalog catalog, Class<T> rootClass) {
        Object tree = decode(catalog);
        if (tree instanceof InvalidDefinition invalid) {
            throw invalid.createError();
        }
        return rootClass.cast(tree);
    }

    /** Returns an expression of table, which may be another version than that of catalog. */
    @SuppressWarnings("ReferenceEquality")
    public BoundExpression decodeExpression(Catalog catalog, Table table) {
        return decode(
                catalog.findObject(table.oid()) == table ? catalog : catalog.withUnstoredObject(table),
                BoundExpression.class);
    }

    public List<Dependency> getDependencies() {
        return BoundTreeCodec.decodeDependencies(getEncoding());
    }

    /** Returns whether the tree refers to the object with oid, or to one of its columns. */
    public boolean dependsOn(int oid) {
        return getDependencies().stream().anyMatch(dependency -> dependency.oid() == oid);
    }

    public boolean dependsOn(Relation relation, Column column) {
        return getDependencies().contains(new Dependency(relation.oid(), column.id()));
    }

    /** Returns the columns of relation that the tree names. */
    public List<Column> listColumns(Relation relation) {
        return getDependencies().stream()
                .filter(dependency -> dependency.oid() == relation.oid() && dependency.columnId() != 0)
                .map(dependency -> relation.getColumn(dependency.columnId()))
                .toList();
    }

    /** Returns about the size of the stored form. */
    public int getByteCount() {
        return source != null ? source.text().length() : getEncoding().length;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof StoredTree tree
                && Objects.equals(source, tree.source)
                && (source != null || Arrays.equals(getEncoding(), tree.getEncoding()));
    }

    @Override
    public int hashCode() {
        return getByteCount(); // Routines are map keys in each call.
    }
}
