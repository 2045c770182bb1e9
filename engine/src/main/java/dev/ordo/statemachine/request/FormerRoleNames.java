package dev.ordo.statemachine.request;

import dev.ordo.sql.catalog.Catalog;
import dev.ordo.sql.catalog.Role;
import dev.ordo.sql.keyspace.KeyValueTransaction;
import dev.ordo.statemachine.keyspace.SystemKeys;
import dev.ordo.storage.BlockingMode;
import dev.ordo.storage.Cursor;
import dev.ordo.storage.StoreReader;
import dev.ordo.storage.VersionedValue;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * The names that roles had before they were renamed or dropped. Request ids are stored under role names, so their outcomes
 * are found through these. The rows are ordinary writes of the transaction that changes the role.
 */
public final class FormerRoleNames {
    /** A name that denoted its role through lastSeqno. */
    public record FormerName(String name, long lastSeqno) {}

    private FormerRoleNames() {}

    /** Writes to transaction each name that a role has in before, but not in after. */
    public static void recordChanges(Catalog before, Catalog after, KeyValueTransaction transaction) {
        for (Role role : before.getObjects(Role.class)) {
            if (!(after.findObject(role.oid()) instanceof Role changed
                    && changed.name().equals(role.name()))) {
                int index = 0;
                // Any concurrent write of these keys changes the catalog's version too.
                while (transaction.getUnrecorded(encodeKey(role.oid(), index)) != null) {
                    index++;
                }
                transaction.put(encodeKey(role.oid(), index), role.name().getBytes(StandardCharsets.UTF_8));
            }
        }
    }

    /** Returns the former names of one role. */
    public static List<FormerName> listNames(StoreReader state, int roleOid, BlockingMode mode) {
        List<FormerName> names = new ArrayList<>();
        while (true) {
            VersionedValue row = state.get(encodeKey(roleOid, names.size()), mode);
            if (row == null) {
                return names;
            }
            names.add(new FormerName(new String(row.value(), StandardCharsets.UTF_8), row.seqno()));
        }
    }

    /** Returns the former names of all roles, including dropped ones. */
    public static List<FormerName> listAllNames(StoreReader state, BlockingMode mode) {
        List<FormerName> names = new ArrayList<>();
        byte[] start = SystemKeys.begin(SystemKeys.FORMER_ROLE_NAME).toByteArray();
        try (Cursor rows = state.scan(start, SystemKeys.getEnd(SystemKeys.FORMER_ROLE_NAME), false, mode)) {
            while (rows.next()) {
                names.add(new FormerName(new String(rows.getValue(), StandardCharsets.UTF_8), rows.getSeqno()));
            }
        }
        return names;
    }

    private static byte[] encodeKey(int roleOid, int index) {
        return SystemKeys.begin(SystemKeys.FORMER_ROLE_NAME)
                .writeInt(roleOid)
                .writeInt(index)
                .toByteArray();
    }
}
