package dev.ordo.cli.emulator;

import java.io.IOException;
import java.nio.ByteBuffer;

/** A socket that a {@link ForwardingLoop} polls. */
interface TrafficSource {
    /** Takes what has arrived, with {@code buffer} as scratch space, and returns whether more may be waiting. */
    boolean read(ByteBuffer buffer) throws IOException;
}
