package dev.ordo.pgwire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/** Gives each event loop the same socket buffer again, which thus stays in the CPU's cache, unless a connection has retained it. */
final class ReusedBuffers extends FastThreadLocal<ByteBuf> {
    static final ReusedBuffers OUTPUT = new ReusedBuffers();
    private static final ReusedBuffers INPUT = new ReusedBuffers();
    private static final int CAPACITY = 16 << 10;

    private ReusedBuffers() {}

    /** Returns an empty buffer with room for byteCount, which the caller releases. */
    ByteBuf acquireBuffer(int byteCount) {
        if (byteCount > CAPACITY) {
            return ByteBufAllocator.DEFAULT.ioBuffer(byteCount);
        }
        if (get().refCnt() > 1) {
            remove();
        }
        return get().clear().retain();
    }

    @Override
    protected ByteBuf initialValue() {
        return ByteBufAllocator.DEFAULT.ioBuffer(CAPACITY, CAPACITY);
    }

    @Override
    protected void onRemoval(ByteBuf buffer) {
        buffer.release();
    }

    static RecvByteBufAllocator createInputAllocator() {
        return new DefaultMaxMessagesRecvByteBufAllocator(16) {
            @Override
            public ExtendedHandle newHandle() {
                return new MaxMessageHandle() {
                    @Override
                    public int guess() {
                        return CAPACITY;
                    }

                    @Override
                    public ByteBuf allocate(ByteBufAllocator allocator) {
                        return INPUT.acquireBuffer(CAPACITY);
                    }
                };
            }
        };
    }
}
