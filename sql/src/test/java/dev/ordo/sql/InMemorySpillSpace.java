package dev.ordo.sql;

import dev.ordo.sql.codec.ByteWriter;
import java.util.Arrays;
import java.util.Objects;

/** Keeps its files in memory, and counts them. */
public final class InMemorySpillSpace implements SpillSpace {
    private final long thresholdBytes;
    public int createdFileCount;
    public int openFileCount;

    public InMemorySpillSpace(long thresholdBytes) {
        this.thresholdBytes = thresholdBytes;
    }

    @Override
    public long getThresholdBytes() {
        return thresholdBytes;
    }

    @Override
    public SpillFile createFile() {
        createdFileCount++;
        openFileCount++;
        ByteWriter content = new ByteWriter();
        return new SpillFile() {
            @Override
            public void append(byte[] bytes, int length) {
                content.writeBytes(bytes, 0, length);
            }

            @Override
            public byte[] read(long position, int length) {
                Objects.checkFromIndexSize(position, length, content.size());
                return Arrays.copyOfRange(content.array(), (int) position, (int) position + length);
            }

            @Override
            public void close() {
                content.truncate(0);
                openFileCount--;
            }
        };
    }
}
