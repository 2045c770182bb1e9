package dev.ordo.statemachine.message;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The optional sections of a commit, by tag. A commit has none below {@code ClusterVersion.COMMIT_SECTIONS}. */
public final class CommitSections {
    public static final CommitSections NONE = new CommitSections(new TreeMap<>());

    private final SortedMap<Integer, byte[]> contentsByTag;

    private CommitSections(SortedMap<Integer, byte[]> contentsByTag) {
        this.contentsByTag = contentsByTag;
    }

    /** Returns a copy in which the section of tag has content. */
    public CommitSections withSection(int tag, byte[] content) {
        SortedMap<Integer, byte[]> copy = new TreeMap<>(contentsByTag);
        copy.put(tag, content);
        return new CommitSections(copy);
    }

    public byte @Nullable [] findSection(int tag) {
        return contentsByTag.get(tag);
    }

    public boolean isEmpty() {
        return contentsByTag.isEmpty();
    }

    void encode(ByteWriter out) {
        out.writeVarInt(contentsByTag.size());
        contentsByTag.forEach((tag, content) -> out.writeVarInt(tag).writeSizedBytes(content));
    }

    static CommitSections decode(ByteReader in) {
        SortedMap<Integer, byte[]> contentsByTag = new TreeMap<>();
        for (int remainingCount = in.readVarInt(); remainingCount > 0; remainingCount--) {
            contentsByTag.put(in.readVarInt(), in.readSizedBytes());
        }
        return new CommitSections(contentsByTag);
    }
}
