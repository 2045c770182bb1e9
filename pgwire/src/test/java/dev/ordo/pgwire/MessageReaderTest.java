package dev.ordo.pgwire;

import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
        assertThatThrownBy(() -> createReaderWithHeader().nextMessage(MESSAGE_BYTES))
                .hasMessageContaining("messageBytes=" + MESSAGE_BYTES);
        first.append(Unpooled.wrappedBuffer(new byte[MESSAGE_BYTES - Integer.BYTES]));
        assertThat(first.nextMessage(MESSAGE_BYTES)).isTrue();
        assertThat(budget.availablePermits()).isZero();
        assertThat(first.nextMessage(MESSAGE_BYTES)).isFalse();
        assertThat(budget.availablePermits()).isEqualTo(MESSAGE_BYTES);
    }

    @Test
    void stalledMessageLeavesTheBudgetToACompleteOne() {
        assertThat(createReaderWithHeader().nextMessage(MESSAGE_BYTES)).isFalse();
        MessageReader other = createReaderWithHeader();
        other.append(Unpooled.wrappedBuffer(new byte[MESSAGE_BYTES - Integer.BYTES]));

        assertStillFails(
                "while it handles other large messages",
                () -> assertThat(other.nextMessage(MESSAGE_BYTES)).isTrue());
    }
}
