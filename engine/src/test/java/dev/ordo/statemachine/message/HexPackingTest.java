package dev.ordo.statemachine.message;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HexPackingTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void sendsAValueAndItsLiteralOnce() {
        byte[] value = new byte[8000];
        random.nextBytes(value);
        String statement = "INSERT INTO scans VALUES ('\\x" + HexFormat.of().formatHex(value) + "')";

        assertThat(checkRoundTrip(Bytes.concat(statement.getBytes(StandardCharsets.UTF_8), value)))
                .hasSizeLessThan(8300);
    }

    @Test
    void restoresRunsOfAnyLengthAndPosition() {
        for (int round = 0; round < 500; round++) {
            byte[] text = new byte[random.nextInt(3000)];
            for (int index = 0; index < text.length; index++) {
                text[index] = (byte)
                        (random.nextInt(300) == 0 ? random.nextInt() : Character.forDigit(random.nextInt(16), 16));
            }
            checkRoundTrip(text);
        }
    }

    private static byte[] checkRoundTrip(byte[] content) {
        Message message = new Message.Command(content);
        byte[] payload = MessageCodec.encodePackedBatch(1, MessageCodec.encodeMessage(message));
        assertThat(MessageCodec.decodeBatch(payload).messages())
                .singleElement()
                .extracting(decoded -> MessageCodec.encodeMessage(decoded).toByteArray())
                .isEqualTo(MessageCodec.encodeMessage(message).toByteArray());
        assertThat(MessageCodec.readUncompressedBytes(payload, 0)).isGreaterThan(content.length);
        return payload;
    }
}
