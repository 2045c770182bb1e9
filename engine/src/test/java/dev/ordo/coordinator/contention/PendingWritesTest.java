package dev.ordo.coordinator.contention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.statemachine.certification.Write;
import org.junit.jupiter.api.Test;

class PendingWritesTest {
    private final PendingWrites writes = new PendingWrites();

    private Write addWrite(String owner, long snapshotSeqno) {
        Write write = new Write(new byte[] {2}, null, null);
        writes.addWrite(owner, snapshotSeqno, write);
        return write;
    }

    @Test
    void findsTheFirstArrivalThatCanStillCommit() {
        addWrite("outdated", 3);
        Write first = addWrite("first", 9);
        Write second = addWrite("second", 5);
        Write third = addWrite("third", 5);

        assertThat(writes.findFirstWrite(10)).isNull();
        assertThat(writes.findFirstWrite(5)).isSameAs(first);
        writes.removeWrite("first", 9);
        assertThat(writes.findFirstWrite(5)).isSameAs(second);
        writes.removeWrite("second", 5);
        assertThat(writes.findFirstWrite(5)).isSameAs(third);
        writes.removeWrite("third", 5);
        writes.removeWrite("outdated", 3);
        assertThat(writes.isEmpty()).isTrue();
    }
}
