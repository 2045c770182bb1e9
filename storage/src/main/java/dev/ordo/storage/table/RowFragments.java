package dev.ordo.storage.table;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.ordo.storage.StorageException;
import dev.ordo.storage.VersionedValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The form of a large row that changes in small parts: a base fragment with a whole value, and patch fragments. A patch is
 * a merge operand, which RocksDB's compactions concatenate. See journal/decisions/row-patches.md.
 *
 * <p>A fragment is its marker of 2 bytes (see {@link RowFormat}), its seqno, and the length of its content. A patch's content
 * is the seqno that it follows, and pieces: a length, and then the offset in the previous value, or -1 and the bytes.
 */
public final class RowFragments {
    private static final short BASE_MARKER = (short) 0x8200;
    private static final short PATCH_MARKER = (short) 0x8300;
    private static final int HEADER_BYTES = Short.BYTES + Long.BYTES + Integer.BYTES;
    private static final int LITERAL_OFFSET = -1;

    /** An unchanged part is found by so many bytes from its middle. */
    private static final int ANCHOR_BYTES = 64;

    /** How far it may have moved, unless all that follows it has kept its length. */
    private static final int MAX_SHIFT_BYTES = 256;

    /** A row, and the size of the patches that it was assembled from. */
    public record AssembledRow(VersionedValue row, int patchBytes) {}

    private record Piece(byte[] source, int offset, int length) {}

    private RowFragments() {}

    static boolean isBase(byte[] bytes, int offset) {
        return bytes[offset] == (byte) (BASE_MARKER >> Byte.SIZE) && bytes[offset + 1] == 0;
    }

    public static boolean isPatch(byte[] bytes, int offset) {
        return bytes[offset] == (byte) (PATCH_MARKER >> Byte.SIZE) && bytes[offset + 1] == 0;
    }

    public static byte[] createBase(VersionedValue row) {
        return createFragment(BASE_MARKER, row.seqno(), row.value());
    }

    /** Returns the patch that makes {@code row} of {@code previous}, or null if it would exceed about {@code maxBytes}. */
    public static byte @Nullable [] createPatch(VersionedValue previous, VersionedValue row, int maxBytes) {
        Differ differ = new Differ(previous.value(), row.value(), maxBytes);
        differ.output.writeLong(previous.seqno());
        differ.addPieces(0, previous.value().length, 0, row.value().length);
        return differ.remainingBytes < 0
                ? null
                : createFragment(PATCH_MARKER, row.seqno(), differ.output.toByteArray());
    }

    private static byte[] createFragment(short marker, long seqno, byte[] content) {
        return ByteBuffer.allocate(HEADER_BYTES + content.length)
                .putShort(marker)
                .putLong(seqno)
                .putInt(content.length)
                .put(content)
                .array();
    }

    /** Assembles a row from arrays of concatenated fragments, oldest first. A patch may repeat, since a memtable outlasts its flush. */
    public static AssembledRow assembleRow(List<byte[]> fragmentArrays) {
        List<Piece> pieces = List.of();
        long seqno = -1;
        int patchBytes = 0;
        for (byte[] fragments : fragmentArrays) {
            for (ByteBuffer input = ByteBuffer.wrap(fragments); input.hasRemaining(); ) {
                short marker = input.getShort();
                long fragmentSeqno = input.getLong();
                int length = input.getInt();
                int endOffset = input.position() + length;
                if (marker == BASE_MARKER) {
                    pieces = List.of(new Piece(fragments, input.position(), length));
                } else if (fragmentSeqno > seqno) {
                    if (input.getLong() != seqno) {
                        throw StorageException.createCorruption(
                                "the patch at seqno=%d does not follow the row at seqno=%d"
                                        .formatted(fragmentSeqno, seqno));
                    }
                    pieces = applyPatch(pieces, fragments, input, endOffset);
                    patchBytes += HEADER_BYTES + length;
                }
                seqno = Math.max(seqno, fragmentSeqno);
                input.position(endOffset);
            }
        }
        ByteBuffer value =
                ByteBuffer.allocate(pieces.stream().mapToInt(Piece::length).sum());
        pieces.forEach(piece -> value.put(piece.source(), piece.offset(), piece.length()));
        return new AssembledRow(new VersionedValue(value.array(), seqno), patchBytes);
    }

    /** Only the pieces change, so a row's bytes are copied once however many patches it has. */
    private static List<Piece> applyPatch(List<Piece> previous, byte[] fragments, ByteBuffer input, int endOffset) {
        List<Piece> pieces = new ArrayList<>();
        while (input.position() < endOffset) {
            int length = input.getInt();
            int offset = input.getInt();
            if (offset == LITERAL_OFFSET) {
                pieces.add(new Piece(fragments, input.position(), length));
                input.position(input.position() + length);
                continue;
            }
            for (Piece piece : previous) {
                int start = Math.max(0, offset);
                int end = Math.min(piece.length(), offset + length);
                if (start < end) {
                    pieces.add(new Piece(piece.source(), piece.offset() + start, end - start));
                }
                offset -= piece.length();
            }
        }
        return pieces;
    }

    /** Finds the unchanged part around the middle of a value, and continues on both sides of it. */
    private static final class Differ {
        final ByteArrayDataOutput output = ByteStreams.newDataOutput();
        int remainingBytes;
        private final byte[] previous;
        private final byte[] value;

        Differ(byte[] previous, byte[] value, int maxBytes) {
            this.previous = previous;
            this.value = value;
            this.remainingBytes = maxBytes;
        }

        /** Adds the pieces of the value's range {@code [start, end)}, which replaces about {@code [previousStart, previousEnd)}. */
        void addPieces(int previousStart, int previousEnd, int start, int end) {
            if (start == end || remainingBytes < 0) {
                return;
            }
            // The middle itself may have changed.
            for (int eighth : new int[] {4, 1, 7}) {
                int anchor = start + (end - start - ANCHOR_BYTES) / 8 * eighth;
                int match =
                        end - start < ANCHOR_BYTES ? -1 : findAnchor(anchor, previousStart - start, previousEnd - end);
                if (match >= 0) {
                    int before = countEqualBytesBefore(match, anchor, Math.min(match, anchor - start));
                    int after = Arrays.mismatch(previous, match, previous.length, value, anchor, end);
                    after = after < 0 ? end - anchor : after;
                    remainingBytes -= 2 * Integer.BYTES;
                    addPieces(previousStart, match - before, start, anchor - before);
                    output.writeInt(before + after);
                    output.writeInt(match - before);
                    addPieces(match + after, previousEnd, anchor + after, end);
                    return;
                }
            }
            remainingBytes -= 2 * Integer.BYTES + end - start;
            if (remainingBytes >= 0) {
                output.writeInt(end - start);
                output.writeInt(LITERAL_OFFSET);
                output.write(value, start, end - start);
            }
        }

        /** Returns the offset in the previous value of the bytes at {@code anchor}, near one of two shifts, or -1. */
        private int findAnchor(int anchor, int startShift, int endShift) {
            for (int distance = 0; distance <= MAX_SHIFT_BYTES; distance = distance > 0 ? -distance : 1 - distance) {
                if (matchesAnchor(anchor + startShift + distance, anchor)) {
                    return anchor + startShift + distance;
                } else if (matchesAnchor(anchor + endShift + distance, anchor)) {
                    return anchor + endShift + distance;
                }
            }
            return -1;
        }

        private boolean matchesAnchor(int offset, int anchor) {
            return offset >= 0
                    && offset <= previous.length - ANCHOR_BYTES
                    && Arrays.equals(previous, offset, offset + ANCHOR_BYTES, value, anchor, anchor + ANCHOR_BYTES);
        }

        private int countEqualBytesBefore(int previousEnd, int end, int maxCount) {
            int count = 0;
            for (int step = 4096; step > 0; step /= 16) {
                while (count + step <= maxCount
                        && Arrays.equals(
                                previous,
                                previousEnd - count - step,
                                previousEnd - count,
                                value,
                                end - count - step,
                                end - count)) {
                    count += step;
                }
            }
            return count;
        }
    }
}
