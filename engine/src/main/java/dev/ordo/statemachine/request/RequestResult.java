package dev.ordo.statemachine.request;

import com.google.common.base.Ascii;
import dev.ordo.sql.codec.ByteReader;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.type.EnumLabel;
import dev.ordo.sql.type.Json;
import dev.ordo.sql.type.Jsonb;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.TypeKind;
import dev.ordo.statemachine.message.BufferedResult;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.Outcome;
import java.math.BigDecimal;
import java.util.StringJoiner;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The answer that is stored with a committed request id, so that a retry learns what its request has done. The text of a replayed
 * result is computed at each site, so its format is part of the cluster version.
 *
 * @param stepIndex the step that has returned it
 * @param text the values of that step's first row
 */
public record RequestResult(int stepIndex, String text) {
    public static final int SECTION_TAG = 8;

    private static final int MAX_LENGTH = 128;
    private static final String OMITTED_VALUE = "?";

    public static RequestResult of(int stepIndex, BufferedResult result) {
        StringJoiner text = new StringJoiner(",");
        for (int column = 0;
                !result.rows().isEmpty() && column < result.columns().size() && text.length() <= MAX_LENGTH;
                column++) {
            text.add(formatValue(
                    result.columns().get(column).type(), result.rows().getFirst()[column]));
        }
        return new RequestResult(stepIndex, Ascii.truncate(text.toString(), MAX_LENGTH, "..."));
    }

    public byte[] encode() {
        return new ByteWriter().writeVarInt(stepIndex).writeString(text).toByteArray();
    }

    /** Returns the text with which commit has ended, which is empty if it has none. */
    static String getFinalText(Message.Commit commit, Outcome outcome) {
        byte[] section = commit.sections().findSection(SECTION_TAG);
        if (section == null) {
            return "";
        }
        ByteReader in = new ByteReader(section);
        int stepIndex = in.readVarInt();
        BufferedResult replayedResult = outcome instanceof Outcome.Replayed replayed
                        && stepIndex < replayed.results().size()
                ? replayed.results().get(stepIndex)
                : null;
        return replayedResult == null
                ? in.readString()
                : of(stepIndex, replayedResult).text();
    }

    private static String formatValue(SqlType type, @Nullable Object value) {
        return switch (value) {
            case null -> "NULL";
            case Long sortKey
            when type.kind() == TypeKind.ENUM ->
                type.labels().stream()
                        .filter(label -> label.sortKey() == sortKey)
                        .map(EnumLabel::name)
                        .findFirst()
                        .orElse(OMITTED_VALUE);
            case Jsonb document -> Json.format(document.root());
            case Long number when type.kind() == TypeKind.INTEGER -> number.toString();
            case BigDecimal number -> number.toPlainString();
            case String _, Boolean _, UUID _ -> value.toString();
            default -> OMITTED_VALUE;
        };
    }
}
