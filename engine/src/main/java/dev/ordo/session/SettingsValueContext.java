package dev.ordo.session;

import dev.ordo.session.block.SessionValueContext;
import dev.ordo.session.settings.SettingValues;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.ValueContext;
import dev.ordo.transaction.retry.TransactionRequired;
import org.jspecify.annotations.Nullable;

/** Decodes and encodes values by the session's settings alone. What needs the catalog, a clock or much memory throws {@link TransactionRequired}. */
class SettingsValueContext implements ValueContext {
    private static final int MAX_UNRESERVED_VALUE_BYTES = 32 << 10;

    private final SettingValues settings;

    SettingsValueContext(SettingValues settings) {
        this.settings = settings;
    }

    @Override
    public void reserveResult(long byteCount) {
        if (byteCount > MAX_UNRESERVED_VALUE_BYTES) {
            throw TransactionRequired.INSTANCE;
        }
    }

    @Override
    public SqlTimeZone getTimeZone() {
        return settings.getTimeZone();
    }

    @Override
    public IntervalStyle getIntervalStyle() {
        return settings.getIntervalStyle();
    }

    @Override
    public int getExtraFloatDigits() {
        return settings.getExtraFloatDigits();
    }

    @Override
    public DateOrder getDateOrder() {
        return settings.getDateOrder() == DateOrder.DMY ? DateOrder.DMY : DateOrder.MDY;
    }

    @Override
    public int getMaxImpliedDigits() {
        return SessionValueContext.MAX_IMPLIED_DIGITS;
    }

    @Override
    public long getTransactionTimestamp() {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public long resolveObjectOid(SqlType type, String name) {
        throw TransactionRequired.INSTANCE;
    }

    @Override
    public @Nullable String findObjectName(SqlType type, long oid) {
        throw TransactionRequired.INSTANCE;
    }
}
