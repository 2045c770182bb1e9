package dev.ordo.statemachine.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.sql.catalog.IdAllocator;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import dev.ordo.statemachine.certification.Read;
import dev.ordo.statemachine.certification.Write;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
    private static final byte[] KEY = {2, 7, -1};

    private static byte[] encodeBatch(List<Message> messages) {
        ByteWriter encodings = new ByteWriter();
        messages.forEach(message ->
                encodings.writeBytes(MessageCodec.encodeMessage(message).toByteArray()));
        return MessageCodec.encodeBatch(-5, encodings);
    }

    @Test
    void decodesEveryMessageToWhatWasEncoded() {
        Step plainStep = new Step(
                null,
                List.of(Read.ofKey(Read.Kind.ABSENT, KEY), new Read(Read.Kind.RANGE, KEY, new byte[] {3}, 300)),
                List.of(new Write(KEY, new byte[500], null), new Write(KEY, null, null), new Write(KEY, null, KEY)));
        Invocation inline = new Invocation(
                0, new StatementDefinition(KEY), KEY, new long[] {-1, Long.MIN_VALUE}, KEY, true, false, null);
        Invocation byId = new Invocation(4097, null, new byte[0], new long[0], null, false, true, null);
        List<Step> steps =
                List.of(plainStep, new Step(inline, List.of(), List.of()), new Step(byId, List.of(), List.of()));
        List<Message> messages = List.of(
                new Message.Commit(1L << 40, -3, null, steps, 0, 0),
                new Message.Commit(1, 0, KEY, List.of(), -9, 2),
                new Message.Chunk(-9, 1, plainStep.encode()),
                new Message.DiscardChunks(-9),
                new Message.Lease(1_800_000_000_000L, 1, 5, -6, true, false, 0),
                new Message.Lease(0, 1, 0, 0, false, true, 123_456_789),
                new Message.FinalizeUpgrade(4),
                new Message.DeclareHeap(1L << 33),
                new Message.ChangeSlot(SlotAction.RENEW, "slot", -7, 1L << 40),
                new Message.SetStreamRetention(1L << 33),
                new Message.Barrier(),
                new Message.WatchTable(300),
                new Message.UpdateBuild(7, BuildPhase.UPLOADING, 3, new byte[] {1}),
                new Message.ReportBuild(7, BuildPhase.SEALING, "disk full"),
                new Message.ReserveCatalogIds(IdAllocator.Kind.OID, 256),
                new Message.SetReplicaMembership(254, true),
                new Message.EndReplicaRun(200, 1L << 40),
                new Message.RequestProgress(),
                new Message.RequestTurn(KEY),
                new Message.ReleaseTurn(KEY),
                new Message.Attach("zoë"),
                new Message.Detach("zoë", 8),
                new Message.ResolveRequest(KEY),
                new Message.ReserveSequence(16384, 2, 32),
                new Message.SkipSequenceValues(16384, 2, -5),
                new Message.DeferSequenceSkip(-7, true, new Message.SkipSequenceValues(16384, 2, -5)),
                new Message.CancelDeferredSkips(-7),
                new Message.RecallSequenceValues(16384),
                new Message.ReturnSequenceValues(16384, 2, -6, -32),
                new Message.Define(new StatementDefinition(KEY)),
                new Message.SetReplay(true),
                new Message.BarGeneratedRequest(new GeneratedRequestId(-1, 2, 254, Long.MIN_VALUE, 5)),
                new Message.IdentifiedChange(1, 2, new Message.SetReplay(false)),
                new Message.SetRequestRetention(60),
                new Message.AcquireLock(-7, 8, 9, true, false),
                new Message.AcquireNextLock(6, new Message.AcquireLock(-7, 8, 9, false, true)),
                new Message.AcquireRowLocks(
                        8,
                        9,
                        List.of(7L),
                        new RowLockRequest(
                                5,
                                List.of(new RowLock(new byte[] {2, 1, 1}, RowLockMode.SHARE)),
                                BitSet.valueOf(new byte[] {1}),
                                List.of(new RowLockRequest.Choice(
                                        1, List.of(List.of(new RowLock(new byte[] {2, 1, 2}, RowLockMode.UPDATE))))))),
                new Message.ReleaseLocks(List.of(8L, -1L)),
                new Message.ChangeLock(-1, -2, true),
                new Message.Command(KEY));
        assertThat(messages.stream().map(Object::getClass).distinct())
                .hasSameSizeAs(Message.class.getPermittedSubclasses());

        byte[] payload = encodeBatch(messages);

        assertThat(payload).hasSizeLessThan(500);
        assertThat(MessageCodec.decodeBatch(payload))
                .usingRecursiveComparison()
                .isEqualTo(new MessageCodec.Batch(-5, messages));
    }

    @Test
    void keepsTheFormatOfVersionOne() {
        Step step = new Step(
                null, List.of(Read.ofKey(Read.Kind.VALUE, KEY)), List.of(new Write(KEY, new byte[] {9}, null)));

        byte[] payload = encodeBatch(List.of(new Message.Commit(300, 1, null, List.of(step), 0, 0)));

        assertThat(HexFormat.of().formatHex(payload))
                .isEqualTo(
                        "01" + "fffffffffffffffb" + "14" + "01ac0202000001" + "00" + "01180207ff" + "010c0207ff0109");
    }

    @Test
    void refusesAnUnknownVersion() {
        byte[] payload = encodeBatch(List.of(new Message.Barrier()));
        payload[0] = 3;

        assertThatThrownBy(() -> MessageCodec.decodeBatch(payload)).hasMessageContaining("version=3");
    }
}
