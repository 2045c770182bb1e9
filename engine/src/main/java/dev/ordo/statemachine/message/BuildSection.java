package dev.ordo.statemachine.message;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.certification.Read;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The builds whose outputs a commit ingests before its own writes. */
public record BuildSection(List<Build> builds) {
    public static final int TAG = 28;

    /**
     * One build.
     *
     * @param keyCount the size of the output as the client was told it, or -1
     * @param reads what the transaction has read of the output
     */
    public record Build(long id, long keyCount, List<Read> reads) {}

    public static @Nullable BuildSection findIn(Message.Commit commit) {
        byte[] content = commit.sections().findSection(TAG);
        if (content == null) {
            return null;
        }
        List<Build> builds = new ArrayList<>();
        for (ByteReader in = new ByteReader(content); in.hasRemaining(); ) {
            builds.add(new Build(
                    in.readLong(), in.readSignedVarLong(), Step.decode(in).reads()));
        }
        return new BuildSection(builds);
    }

    public byte[] encode() {
        ByteWriter out = new ByteWriter();
        for (Build build : builds) {
            new Step(null, build.reads, List.of())
                    .encode(out.writeLong(build.id).writeSignedVarLong(build.keyCount));
        }
        return out.toByteArray();
    }
}
