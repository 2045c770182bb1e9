package dev.ordo.statemachine.build;

import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.type.DateOrder;
import dev.ordo.sql.type.IntervalStyle;
import dev.ordo.sql.type.SqlTimeZone;
import dev.ordo.statemachine.certification.Write;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A {@link dev.ordo.sql.catalog.TableBuild} with all other inputs of its statement. A build on a table that the transaction has
 * rewritten repeats that rewrite as an earlier stage, so it reads only committed rows.
 *
 * @param seed the key from which the random values of each row are derived
 * @param ownWrites the transaction's earlier writes to the catalog, to the source, and to the parents of the foreign keys
 */
public record BuildStage(
        byte[] encodedBuild,
        int sourceStorageId,
        String roleName,
        List<String> searchPath,
        SqlTimeZone timeZone,
        IntervalStyle intervalStyle,
        DateOrder dateOrder,
        long transactionTimestamp,
        long statementTimestamp,
        UUID seed,
        List<Write> ownWrites) {
    public void encode(ByteWriter out) {
        out.writeSizedBytes(encodedBuild)
                .writeVarInt(sourceStorageId)
                .writeString(roleName)
                .writeVarInt(searchPath.size());
        searchPath.forEach(out::writeString);
        out.writeString(timeZone.name()).writeString(intervalStyle.name()).writeString(dateOrder.name());
        out.writeLong(transactionTimestamp).writeLong(statementTimestamp);
        out.writeLong(seed.getMostSignificantBits()).writeLong(seed.getLeastSignificantBits());
        out.writeVarInt(ownWrites.size());
        ownWrites.forEach(write -> write.encode(out));
    }

    static BuildStage decode(ByteReader in) {
        return new BuildStage(
                in.readSizedBytes(),
                in.readVarInt(),
                in.readString(),
                Stream.generate(in::readString).limit(in.readVarInt()).toList(),
                SqlTimeZone.parse(in.readString()),
                IntervalStyle.valueOf(in.readString()),
                DateOrder.valueOf(in.readString()),
                in.readLong(),
                in.readLong(),
                new UUID(in.readLong(), in.readLong()),
                Stream.generate(() -> Write.decode(in)).limit(in.readVarInt()).toList());
    }
}
