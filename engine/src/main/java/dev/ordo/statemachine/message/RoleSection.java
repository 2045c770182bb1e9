package dev.ordo.statemachine.message;

import dev.ordo.sql.catalog.RoleBindings;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The user of a commit's session and the roles of its replayable steps, from {@code ClusterVersion.SECOND_CORRECTIONS} on. A step has
 * only the name of its role, which the user may have lost, or another role may have taken, before the replay.
 */
public final class RoleSection {
    public static final int TAG = 29;

    private RoleSection() {}

    public static byte[] encode(RoleBindings roles) {
        ByteWriter out = new ByteWriter(32);
        out.writeString(roles.userName()).writeVarInt(roles.oidsByName().getOrDefault(roles.userName(), 0));
        roles.oidsByName().forEach((name, oid) -> {
            if (!name.equals(roles.userName())) {
                out.writeString(name).writeVarInt(oid);
            }
        });
        return out.toByteArray();
    }

    public static @Nullable RoleBindings findIn(Message.Commit commit) {
        byte[] content = commit.sections().findSection(TAG);
        if (content == null) {
            return null;
        }
        ByteReader in = new ByteReader(content);
        String userName = in.readString();
        SortedMap<String, Integer> oidsByName = new TreeMap<>();
        oidsByName.put(userName, in.readVarInt());
        while (in.hasRemaining()) {
            oidsByName.put(in.readString(), in.readVarInt());
        }
        return new RoleBindings(userName, oidsByName);
    }
}
