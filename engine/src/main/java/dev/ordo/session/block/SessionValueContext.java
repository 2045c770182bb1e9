package dev.ordo.session.block;

import dev.ordo.session.context.SessionContext;
import dev.ordo.sql.catalog.AccessControl;
import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.SchemaObject;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.ValueContext;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.readset.NameLookups;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The context in which a session decodes parameters and encodes results. */
public final class SessionValueContext implements ValueContext {
    /** Numbers in parameters and COPY fields reserve no memory, so their size must be in proportion to the message. */
    public static final int MAX_IMPLIED_DIGITS = 400;

    private final SessionContext context;
    private final TransactionBlock block;
    private final boolean isForFile;

    /** The value of {@code now()} for COPY data, which may span several transactions. */
    private final long fileTimestamp;

    SessionValueContext(SessionContext context, TransactionBlock block) {
        this(context, block, false);
    }

    private SessionValueContext(SessionContext context, TransactionBlock block, boolean isForFile) {
        this.context = context;
        this.block = block;
        this.isForFile = isForFile;
        this.fileTimestamp = isForFile ? block.getTransaction().getTimestamp() : 0;
    }

    /** Returns the context for COPY data, which assumes no date order that the session has not set. */
    public SessionValueContext createFileContext() {
        return new SessionValueContext(context, block, true);
    }

    @Override
    public DateOrder getDateOrder() {
        return isForFile ? context.settings.getValues().getDateOrder() : context.getDateOrder();
    }

    @Override
    public int getExtraFloatDigits() {
        return context.settings.getValues().getExtraFloatDigits();
    }

    @Override
    public IntervalStyle getIntervalStyle() {
        return context.getIntervalStyle();
    }

    @Override
    public SqlTimeZone getTimeZone() {
        return context.getTimeZone();
    }

    @Override
    public void reserveResult(long byteCount) {
        ValueContext.super.reserveResult(byteCount);
        context.memory.reserveValue(2 * byteCount);
    }

    @Override
    public int getMaxImpliedDigits() {
        return MAX_IMPLIED_DIGITS;
    }

    @Override
    public long getTransactionTimestamp() {
        return isForFile ? fileTimestamp : block.getTransaction().getTimestamp();
    }

    @Override
    public long resolveObjectOid(SqlType type, String name) {
        Transaction transaction = block.findWritingTransaction();
        if (transaction != null && isForFile) {
            return lookUp(transaction, names -> names.resolveObjectOid(type, name));
        }
        Catalog catalog = block.getCatalog();
        AccessControl access = new AccessControl(catalog, catalog.getRole(context.getRoleName()));
        NameLookups.ObjectLookup lookup = new NameLookups.ObjectLookup(
                type,
                name,
                Catalog.expandSearchPath(context.getSearchPath(), context.getRoleName()).stream()
                        .filter(access::maySearchSchema)
                        .toList());
        block.getTransaction().recordLookup(lookup, catalog);
        long oid = lookup.resolve(catalog);
        if (catalog.findObject((int) oid) instanceof SchemaObject object) {
            access.checkSchemaUsage(object);
        }
        return oid;
    }

    @Override
    public @Nullable String findObjectName(SqlType type, long oid) {
        Transaction transaction = block.findWritingTransaction();
        return transaction == null
                ? findCommittedName(type, oid)
                : this.<@Nullable String>lookUp(transaction, names -> names.findObjectName(type, oid));
    }

    /** Returns {@code type} with the enum labels of catalog, whatever it was prepared with. */
    public static SqlType refreshLabels(SqlType type, Catalog catalog) {
        if (type.scalarType().kind() != TypeKind.ENUM) {
            return type;
        }
        SqlType current = catalog.findType(type.scalarType().oid());
        if (current == null || current.kind() != TypeKind.ENUM) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT, "type \"%s\" does not exist".formatted(type.displayName()));
        }
        return type.isArray() ? current.arrayType() : current;
    }

    private @Nullable String findCommittedName(SqlType type, long oid) {
        NameLookups.ObjectNameLookup lookup = new NameLookups.ObjectNameLookup(
                type, oid, Catalog.expandSearchPath(context.getSearchPath(), context.getRoleName()));
        if (!block.isReadingSnapshot()) {
            return lookup.resolve(context.engine.getCatalog()).orElse(null);
        }
        Catalog catalog = block.getCatalog();
        block.getTransaction().recordLookup(lookup, catalog); // The transaction may still write.
        return lookup.resolve(catalog).orElse(null);
    }

    /** It does not block in practice, because the transaction's statements have already loaded its catalog. */
    private <T extends @Nullable Object> T lookUp(Transaction transaction, Function<ValueContext, T> lookup) {
        return transaction.runOperation(
                (keyspace, sqlContext) ->
                        lookup.apply(context.engine.getSqlEngine().createValueContext(keyspace, sqlContext)),
                false,
                BlockingMode.BLOCKING);
    }
}
