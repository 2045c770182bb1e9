package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class MessageReaderTest {
    private static final int MESSAGE_BYTES = 1 << 20;

    private final Semaphore budget = new Semaphore(MESSAGE_BYTES);

    private MessageReader createReaderWithHeader() {
        MessageReader reader = new MessageReader(budget);
        reader.append(Unpooled.buffer().writeByte('Q').writeInt(MESSAGE_BYTES));
        return reader;
    }

    @Test
    void largeMessageHoldsTheSharedBudgetUntilItIsHandled() {
        MessageReader first = createReaderWithHeader();
        assertThat(first.nextMessage(MESSAGE_BYTES)).isFalse();
        MessageReader second = createReaderWithHeader();
        second.append(Unpooled.wrappedBuffer(new byte[MESSAGE_BYTES - Integer.BYTES]));
        assertThat(second.nextMessage(MESSAGE_BYTES)).isFalse();
        assertThat(second.getRefusedLength()).isEqualTo(MESSAGE_BYTES);
        first.append(Unpooled.wrappedBuffer(new byte[MESSAGE_BYTES - Integer.BYTES]));
        assertThat(first.nextMessage(MESSAGE_BYTES)).isTrue();
        assertThat(budget.availablePermits()).isZero();
        assertThat(first.nextMessage(MESSAGE_BYTES)).isFalse();
        assertThat(budget.availablePermits()).isEqualTo(MESSAGE_BYTES);
        assertThat(second.nextMessage(MESSAGE_BYTES)).isTrue();
        assertThat(second.getRefusedLength()).isZero();
    }
}
