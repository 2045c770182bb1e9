package dev.ordo.statemachine.message;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.sql.lock.RowLock;
import dev.ordo.sql.lock.RowLockMode;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CandidateListTest {
    private static List<String> formatCandidates(Iterable<List<RowLock>> candidates) {
        return Streams.stream(candidates)
                .map(locks -> Lists.transform(locks, lock -> Arrays.toString(lock.key()) + lock.mode())
                        .toString())
                .toList();
    }

    @Test
    void randomCandidatesAreDecodedUnchanged() {
        Random random = new Random(1);
        Supplier<RowLock> locks = () -> {
            byte[] key = new byte[random.nextInt(2, 4)];
            key[0] = (byte) random.nextInt(2);
            key[key.length - 1] = (byte) random.nextInt();
            return new RowLock(key, random.nextInt(8) == 0 ? RowLockMode.SHARE : RowLockMode.UPDATE);
        };
        List<List<RowLock>> candidates = Stream.generate(
                        () -> Stream.generate(locks).limit(random.nextInt(3)).toList())
                .limit(10_000)
                .toList();

        assertThat(formatCandidates(CandidateList.of(candidates))).isEqualTo(formatCandidates(candidates));
    }

    @Test
    void adjacentKeysTakeOneByteEach() {
        ByteWriter out = new ByteWriter();
        CandidateList.of(LongStream.range(0, 650)
                        .mapToObj(seat -> List.of(new RowLock(Longs.toByteArray(seat), RowLockMode.UPDATE)))
                        .toList())
                .encode(out);

        assertThat(out.size()).isLessThan(700);
    }
}
