package dev.ordo.recovery.transfer;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.ordo.recovery.files.CheckpointFile;
import java.util.List;

/**
 * The control messages of a state transfer. The joiner opens one channel with {@link OpenCheckpoint} and keeps it
 * alive; the checkpoint exists exactly as long as that channel. Further channels carry {@link ReadFile} requests.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(TransferMessage.OpenCheckpoint.class),
    @JsonSubTypes.Type(TransferMessage.Manifest.class),
    @JsonSubTypes.Type(TransferMessage.KeepAlive.class),
    @JsonSubTypes.Type(TransferMessage.ReadFile.class),
    @JsonSubTypes.Type(TransferMessage.RequestVerification.class),
    @JsonSubTypes.Type(TransferMessage.RequestRecoveryConsent.class),
    @JsonSubTypes.Type(TransferMessage.Refusal.class)
})
public sealed interface TransferMessage {
    /** Asks for a new checkpoint. The donor answers with its {@link Manifest}. */
    record OpenCheckpoint() implements TransferMessage {}

    /** The content of a checkpoint; {@code orderState} is the encoded order state at its seqno, followed by its history of views, if it has one. */
    record Manifest(String checkpointId, byte[] orderState, List<CheckpointFile> files) implements TransferMessage {}

    /** Echoed by a donor that still vouches for its checkpoint. */
    record KeepAlive() implements TransferMessage {}

    /** Asks for the chunks of a file with an index in {@code [firstChunk, endChunk)}. */
    record ReadFile(String checkpointId, String fileName, int firstChunk, int endChunk) implements TransferMessage {}

    /** Asks the other site to start a verification. It answers with {@link KeepAlive}. */
    record RequestVerification() implements TransferMessage {}

    /** Asks for a {@link RecoveryConsent}, which the other site gives with {@link KeepAlive}. */
    record RequestRecoveryConsent(long configurationVersion) implements TransferMessage {}

    /** The donor's last message on a channel. */
    record Refusal(String reason) implements TransferMessage {}
}
