package dev.ordo.storage.compression;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ValueModelTest {
    private final Random random = new Random(1);
    private final byte[] code = new byte[3 * ValueModel.MAX_VALUE_BYTES];
    private final byte[] buffer = new byte[ValueModel.MAX_VALUE_BYTES];

    /** Has 128 + 2 + 16 random bits. */
    private byte[] createDocument() {
        return "{\"id\": \"%s\", \"status\": \"%s\", \"amount\": %d}"
                .formatted(
                        new UUID(random.nextLong(), random.nextLong()),
                        List.of("paid", "pending", "shipped", "returned").get(random.nextInt(4)),
                        random.nextInt(1 << 16))
                .getBytes(US_ASCII);
    }

    private byte[] createRandomBytes(int length) {
        byte[] value = new byte[length];
        random.nextBytes(value);
        return value;
    }

    /** The geometric distribution needs Huffman codes beyond the length limit. */
    private byte[] createSkewedBytes() {
        byte[] value = new byte[random.nextInt(200)];
        for (int index = 0; index < value.length; index++) {
            value[index] = (byte) -Integer.numberOfTrailingZeros(random.nextInt());
        }
        return value;
    }

    private byte[] createDamagedDocument() {
        byte[] value = createDocument();
        value[random.nextInt(value.length)] = (byte) random.nextInt();
        return value;
    }

    @Test
    void restoresEveryValueWithEveryModel() {
        List<Supplier<byte[]>> generators = List.of(
                this::createDocument,
                this::createDamagedDocument,
                this::createSkewedBytes,
                () -> createRandomBytes(random.nextInt(100)),
                () -> new byte[random.nextInt(300)],
                () -> new byte[0]);
        for (Supplier<byte[]> trainingGenerator : generators) {
            ValueModel model = ModelTrainer.trainModel(
                    Stream.generate(trainingGenerator).limit(500).toList());
            ValueEncoder encoder = new ValueEncoder(model);
            ValueDecoder decoder = new ValueDecoder(ValueModel.deserialize(model.serialize()));
            Stream.concat(
                            generators.stream()
                                    .flatMap(generator ->
                                            Stream.generate(generator).limit(500)),
                            Stream.of(createRandomBytes(ValueModel.MAX_VALUE_BYTES)))
                    .forEach(value -> {
                        int endOffset = encoder.encode(value, code, 3);
                        System.arraycopy(createRandomBytes(7), 0, code, endOffset, 7);
                        assertThat(Arrays.copyOf(buffer, decoder.decode(Arrays.copyOf(code, endOffset + 7), 3, buffer)))
                                .isEqualTo(value);
                    });
        }
    }

    @Test
    void approachesTheEntropyOfStructuredValues() {
        ValueEncoder encoder = new ValueEncoder(ModelTrainer.trainModel(
                Stream.generate(this::createDocument).limit(4000).toList()));
        double meanBytes = Stream.generate(this::createDocument)
                .limit(1000)
                .mapToInt(value -> encoder.encode(value, code, 0))
                .average()
                .orElseThrow();
        assertThat(meanBytes).isBetween(146 / 8.0, 1.2 * 146 / 8);
    }

    @Test
    void reportsAnOutputThatIsTooSmall() {
        ValueEncoder encoder = new ValueEncoder(ModelTrainer.trainModel(List.of(createDocument())));
        assertThat(encoder.encode(createRandomBytes(100), new byte[100], 0)).isEqualTo(-1);
    }

    @Test
    void decodesTheStoredFormat() {
        String phrases = "0001" + "0004" + HexFormat.of().formatHex("key=".getBytes(US_ASCII));
        String stateAfterSymbol = "0103" + "0000".repeat(258) + "0001";
        // State 0: end 0, escape 10, phrase 11. State 1, which advances: 'a' 0, escape 1. State 2: 'b' 0, escape 1.
        String states = "0003" + "000003030005010502" + "01000202610301" + "00000202620301";
        ValueModel model = ValueModel.deserialize(HexFormat.of().parseHex(phrases + stateAfterSymbol + states));
        // The phrase, 'a', 'b', an escape, 'z' in 9 bits, and the end.
        code[0] = (byte) 0b11_0_0_10_00;
        code[1] = (byte) 0b1111010_0;
        assertThat(Arrays.copyOf(buffer, new ValueDecoder(model).decode(code, 0, buffer)))
                .asString(US_ASCII)
                .isEqualTo("key=abz");
    }
}
