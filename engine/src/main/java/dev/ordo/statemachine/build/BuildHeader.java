package dev.ordo.statemachine.build;

import dev.ordo.bulk.KeyRange;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The first chunk of a build. The others are the concatenated {@link BuildStage}s, or else the {@link UploadedWrites}.
 *
 * @param uploadSnapshotSeqno the snapshot of the transaction whose reads and writes follow, or 0 if stages follow
 * @param inputRanges the committed keys whose changes affect the output. From cluster version 6, the rows that the stages read are the first
 * @param replacedRanges the keys among which the output replaces committed ones
 * @param insertedStorageIds the tables and indexes of replacedRanges that are known to get only new keys. Empty below cluster version 6
 */
public record BuildHeader(
        String tableName,
        String description,
        long uploadSnapshotSeqno,
        List<KeyRange> inputRanges,
        List<KeyRange> replacedRanges,
        List<Integer> insertedStorageIds) {
    public boolean isUpload() {
        return uploadSnapshotSeqno != 0;
    }

    public byte[] encode() {
        ByteWriter out =
                new ByteWriter().writeString(tableName).writeString(description).writeVarLong(uploadSnapshotSeqno);
        for (List<KeyRange> ranges : List.of(inputRanges, replacedRanges)) {
            out.writeVarInt(ranges.size());
            ranges.forEach(range -> out.writeSizedBytes(range.start()).writeSizedBytes(range.end()));
        }
        insertedStorageIds.forEach(out::writeVarInt);
        return out.toByteArray();
    }

    static BuildHeader decode(byte[] chunk) {
        ByteReader in = new ByteReader(chunk);
        return new BuildHeader(
                in.readString(),
                in.readString(),
                in.readVarLong(),
                decodeRanges(in),
                decodeRanges(in),
                decodeStorageIds(in));
    }

    private static List<Integer> decodeStorageIds(ByteReader in) {
        List<Integer> storageIds = new ArrayList<>();
        while (in.hasRemaining()) {
            storageIds.add(in.readVarInt());
        }
        return storageIds;
    }

    private static List<KeyRange> decodeRanges(ByteReader in) {
        return Stream.generate(() -> new KeyRange(in.readSizedBytes(), in.readSizedBytes()))
                .limit(in.readVarInt())
                .toList();
    }
}
