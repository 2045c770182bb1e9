package dev.ordo.sql.catalog;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;

/**
 * The parts of the catalog that certification distinguishes, each as a 64-bit key. A transaction conflicts with a concurrent schema
 * change if it depends on a key that the change invalidates. The values are part of the message format.
 */
public final class CertificationKeys {
    /** Every transaction depends on it. */
    public static final long GLOBAL = 0;

    /** Every change invalidates it. */
    public static final long ANY_OBJECT = 1;

    /** Stands for all views, routines, schemas, enums, roles and sequences without an owner, in a transaction that lists no dependencies. */
    public static final long SHARED_OBJECTS = 2;

    private static final long OBJECT = 1L << 32;
    private static final long USERS = 2L << 32;
    private static final long STORAGE = 3L << 32;
    private static final long IMPLIED_OBJECTS = 4L << 32;
    private static final long WRITE_RULES = 5L << 32;

    private CertificationKeys() {}

    /** Returns the key of the definition of an object, index, constraint or trigger, or of its absence. */
    public static long ofObject(int oid) {
        return OBJECT + oid;
    }

    /** Returns the key of the definitions that may refer to an object. Any DDL that looks the object up invalidates it. */
    public static long ofUsers(int oid) {
        return USERS + oid;
    }

    /** Returns the key of the definition of the table that has storageId. */
    public static long ofStorage(int storageId) {
        return STORAGE + storageId;
    }

    /** Returns the key of that table's sequences and of the resolution of its name, in a transaction that lists no dependencies. */
    public static long ofImpliedObjects(int storageId) {
        return IMPLIED_OBJECTS + storageId;
    }

    /** Returns the key of the foreign keys that refer to that table and of its publications, which affect only its writers. */
    public static long ofWriteRules(int storageId) {
        return WRITE_RULES + storageId;
    }

    /** Returns the key of the name and the privileges of a session's role, also of those that it inherits. */
    public static long ofRole(String roleName) {
        return hashText("role\0" + roleName);
    }

    /** Returns the key of what name denotes in a schema, if anything. schemaName is empty for a schema, role or publication. */
    static long ofName(String schemaName, String name) {
        return hashText("name\0" + schemaName + "\0" + name);
    }

    /** Returns the key of the constraints of a schema that are called name. */
    static long ofConstraints(int schemaOid, String name) {
        return hashText("constraint\0" + schemaOid + "\0" + name);
    }

    /** Returns the key of the set of objects that lookup finds among objects. */
    static long ofLookup(ObjectIndex.Key lookup, ObjectIndex objects) {
        return switch (lookup) {
            case ObjectIndex.ClassKey(Class<?> kind) -> hashText("class\0" + kind.getSimpleName());
            case ObjectIndex.NameKey(Class<?> _, int schemaOid, String name) ->
                ofName(objects.find(schemaOid) instanceof Schema schema ? schema.name() : "", name);
            case ObjectIndex.MemberKey(int oid) -> ofObject(oid);
            case ObjectIndex.ReferenceKey(Class<?> kind, int oid, int _) ->
                hashText("reference\0" + kind.getSimpleName() + "\0" + oid);
            case ObjectIndex.UnmigratedKey _ -> ANY_OBJECT;
        };
    }

    private static long hashText(String text) {
        return Hashing.farmHashFingerprint64()
                .hashString(text, StandardCharsets.UTF_8)
                .asLong();
    }
}
