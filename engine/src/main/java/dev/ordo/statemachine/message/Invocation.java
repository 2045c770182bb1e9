package dev.ordo.statemachine.message;

import com.google.common.hash.Hashing;
import dev.ordo.sql.PreparedSql;
import dev.ordo.sql.ResultColumn;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.codec.ValueCodec;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.sql.type.Values;
import dev.ordo.statemachine.version.ClusterVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What replay needs to execute one statement again.
 *
 * @param definitionId the statement's id in the {@link dev.ordo.statemachine.evaluation.StatementDictionary}, or 0 if inlineDefinition is given
 * @param parameters the result of {@link #encodeParameters}
 * @param capturedValues the nondeterministic inputs, as pairs of a {@link CapturedValues} tag and a value
 * @param resultDigest the result of {@link #computeResultDigest} if the client has received the result, else null
 * @param hasExposedRows whether the client has received rows, and not only a row count
 * @param hasUnrecordedReads whether SKIP LOCKED read rows that are not in the read set
 * @param escrow null unless it returns an escrow column, or writes after such a statement
 */
public record Invocation(
        long definitionId,
        @Nullable StatementDefinition inlineDefinition,
        byte[] parameters,
        long[] capturedValues,
        byte @Nullable [] resultDigest,
        boolean hasExposedRows,
        boolean hasUnrecordedReads,
        @Nullable EscrowCapture escrow) {

    private static final int IS_RECEIVED = 1;
    private static final int HAS_EXPOSED_ROWS = 2;
    private static final int HAS_UNRECORDED_READS = 4;
    private static final int HAS_ESCROW = 32;

    /** Encodes the parameter values of statement. */
    public static byte[] encodeParameters(PreparedSql statement, @Nullable Object[] values) {
        List<SqlType> types = statement.getParameterTypes();
        ByteWriter out = new ByteWriter(128);
        for (int i = 0; i < types.size(); i++) {
            ValueCodec.encode(out, types.get(i), values[i]);
        }
        return out.toByteArray();
    }

    public @Nullable Object[] decodeParameters(PreparedSql statement) {
        List<SqlType> types = statement.getParameterTypes();
        ByteReader in = new ByteReader(parameters);
        @Nullable Object[] values = new Object[types.size()];
        for (int i = 0; i < values.length; i++) {
            values[i] = ValueCodec.decode(in, types.get(i));
        }
        return values;
    }

    /**
     * Returns the encoded result itself if it is shorter than 16 bytes, else the first 128 bits of its SHA-256. The
     * encoding delimits every value and marks nulls; the column types are in the {@link StatementDefinition}.
     * From clusterVersion 4 it has the labels of enum values, which a schema change can rename.
     */
    public static byte[] computeResultDigest(
            PreparedSql statement, BufferedResult result, @Nullable EscrowCapture escrow, int clusterVersion) {
        List<ResultColumn> columns = statement.getColumns();
        ByteWriter out = new ByteWriter(32).writeVarLong(result.rowCount());
        for (@Nullable Object[] row : result.rows()) {
            for (int i = 0; i < columns.size(); i++) {
                if (escrow != null && escrow.resultColumns().get(i)) {
                    out.writeBoolean(row[i] == null && !escrow.resultColumns().get(columns.size() + i));
                } else {
                    ValueCodec.encode(out, columns.get(i).type(), row[i]);
                }
                if (clusterVersion >= ClusterVersion.CORRECTIONS) {
                    writeEnumLabels(out, result.columns().get(i).type(), row[i]);
                }
            }
        }
        return out.computeDigest();
    }

    /** Returns a digest of the labels that types give to the enum values among values, which hold only sort keys. */
    public static long computeLabelDigest(List<SqlType> types, @Nullable Object[] values) {
        ByteWriter out = new ByteWriter(32);
        for (int i = 0; i < types.size(); i++) {
            writeEnumLabels(out, types.get(i), values[i]);
        }
        return Hashing.farmHashFingerprint64()
                .hashBytes(out.array(), 0, out.size())
                .asLong();
    }

    /** Aborts the replay if an enum value among values no longer has the label that the client sent. */
    public void checkParameterLabels(PreparedSql statement, @Nullable Object[] values) {
        for (int index = 0; index < capturedValues.length; index += 2) {
            if (capturedValues[index] == CapturedValues.PARAMETER_LABELS
                    && capturedValues[index + 1] != computeLabelDigest(statement.getParameterTypes(), values)) {
                throw new ReplayAbortException("the enum label of a parameter has been renamed");
            }
        }
    }

    private static void writeEnumLabels(ByteWriter out, SqlType type, @Nullable Object value) {
        TypeKind kind = type.scalarType().kind();
        if (value == null || (kind != TypeKind.ENUM && kind != TypeKind.RECORD)) {
            return;
        }
        if (type.kind() == TypeKind.ENUM) {
            type.labels().stream()
                    .filter(label -> label.sortKey() == (Long) value)
                    .forEach(label -> out.writeString(label.name()));
            return;
        }
        int index = 0;
        for (Object member : Values.asList(value)) {
            writeEnumLabels(out, Values.getMemberType(type, index++), member);
        }
    }

    public Invocation withInlineDefinition(StatementDefinition definition) {
        return new Invocation(
                0, definition, parameters, capturedValues, resultDigest, hasExposedRows, hasUnrecordedReads, escrow);
    }

    public boolean returnsEscrowColumn() {
        return escrow != null && !escrow.resultColumns().isEmpty();
    }

    /** Returns about the size of the encoding. */
    public int getByteCount() {
        return parameters.length
                + Long.BYTES * capturedValues.length
                + (escrow == null ? 0 : escrow.getByteCount())
                + (inlineDefinition == null ? 0 : inlineDefinition.getByteCount());
    }

    void encode(ByteWriter out) {
        out.writeByte((resultDigest != null ? IS_RECEIVED : 0)
                | (hasExposedRows ? HAS_EXPOSED_ROWS : 0)
                | (escrow != null ? HAS_ESCROW : 0)
                | (hasUnrecordedReads ? HAS_UNRECORDED_READS : 0));
        out.writeVarLong(definitionId);
        if (inlineDefinition != null) {
            out.writeSizedBytes(inlineDefinition.getEncoding());
        }
        out.writeSizedBytes(parameters).writeVarInt(capturedValues.length);
        for (long value : capturedValues) {
            out.writeSignedVarLong(value);
        }
        if (resultDigest != null) {
            out.writeSizedBytes(resultDigest);
        }
        if (escrow != null) {
            escrow.encode(out);
        }
    }

    static Invocation decode(ByteReader in) {
        int flags = in.readByte();
        long definitionId = in.readVarLong();
        StatementDefinition inlineDefinition = definitionId == 0 ? new StatementDefinition(in.readSizedBytes()) : null;
        byte[] parameters = in.readSizedBytes();
        long[] capturedValues = new long[in.readVarInt()];
        for (int i = 0; i < capturedValues.length; i++) {
            capturedValues[i] = in.readSignedVarLong();
        }
        return new Invocation(
                definitionId,
                inlineDefinition,
                parameters,
                capturedValues,
                (flags & IS_RECEIVED) != 0 ? in.readSizedBytes() : null,
                (flags & HAS_EXPOSED_ROWS) != 0,
                (flags & HAS_UNRECORDED_READS) != 0,
                (flags & HAS_ESCROW) != 0 ? EscrowCapture.decode(in) : null);
    }
}
