package dev.ordo.log;

import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A durable sequence of non-empty records with consecutive seqnos.
 *
 * <p>A record's bytes in a segment are never changed while the manifest names the segment: after a restart, a
 * failed write or the removal of a suffix, the log continues in a new segment. So no stale record can reappear.
 *
 * <p>One thread writes. Any thread may call {@link #readRecords}, {@link #adjustSpareFiles} and the getters.
 */
public final class SegmentedLog implements Closeable {
    public static final int MAX_RECORD_BYTES = 16 << 20;
    private static final int WRITE_BUFFER_BYTES = 256 << 10;
    private static final int MAX_UNSYNCED_SEGMENTS = 8;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path directory;
    private final int segmentBytes;
    private final SegmentPool pool;
    private final ByteBuffer writeBuffer = ByteBuffer.allocateDirect(WRITE_BUFFER_BYTES);
    private volatile Manifest manifest;
    private @Nullable String damage;
    private boolean hasInvalidTail;
    private @Nullable SegmentWriter writer;

    /** The segments that have filled up since the last sync. */
    private final List<SegmentWriter> fullWriters = new ArrayList<>();

    /** What the next sync makes the manifest, or null if that stays. */
    private @Nullable Manifest nextManifest;

    private boolean hasUnsyncedRecords;
    private long nextSeqno;

    private SegmentedLog(Path directory, int segmentBytes, Manifest manifest, @Nullable String damage)
            throws IOException {
        this.directory = directory;
        this.segmentBytes = segmentBytes;
        this.manifest = manifest;
        this.damage = damage;
        pool = new SegmentPool(directory, segmentBytes, manifest.segments());
    }

    public static Path getManifestFile(Path directory) {
        return directory.resolve(Manifest.FILE_NAME);
    }

    /** Creates an empty log that may be copied to another machine until its first write. */
    public static void createPortable(Path directory, byte[] base) throws IOException {
        Files.createDirectories(directory);
        StateFile.writePortable(getManifestFile(directory), new Manifest(base, List.of()).encode());
    }

    /**
     * Opens the log in {@code directory}, whatever its condition. Call {@link #recoverRecords} next. Neither method
     * repairs anything, so the caller can record {@link #getDamage} durably before its first write does.
     */
    public static SegmentedLog open(Path directory, int segmentBytes) throws IOException {
        Files.createDirectories(directory);
        try {
            StateFile.Content content = StateFile.read(getManifestFile(directory));
            // A process that crashed while it replaced the manifest may have left the replacement unsynced.
            StateFile.syncPath(directory);
            String damage = content.isCopy() ? "the log in %s is a restored copy".formatted(directory) : null;
            return new SegmentedLog(directory, segmentBytes, Manifest.decode(directory, content.bytes()), damage);
        } catch (CorruptionException exception) {
            return new SegmentedLog(
                    directory, segmentBytes, new Manifest(new byte[0], List.of()), exception.getMessage());
        }
    }

    /**
     * Finds the end of the log, and passes the records from {@code firstSeqno} on to {@code consumer}. They are durable
     * when it returns. The log ends before a torn or damaged record; only the latter counts as damage.
     */
    public void recoverRecords(long firstSeqno, Consumer<byte[]> consumer) throws IOException {
        List<Segment> segments = manifest.segments();
        try {
            for (int index = Math.max(0, manifest.findSegmentIndex(firstSeqno)); index < segments.size(); index++) {
                recoverSegment(segments.get(index), manifest.getEndSeqno(index), firstSeqno, consumer);
            }
        } catch (CorruptionException exception) {
            damage = exception.getMessage();
        }
    }

    private void recoverSegment(Segment segment, long endSeqno, long firstSeqno, Consumer<byte[]> consumer)
            throws IOException {
        nextSeqno = segment.firstSeqno;
        TailRewrite tailRewrite = new TailRewrite(segment);
        tailRewrite.resumeRewrite();
        try (SegmentReader reader = new SegmentReader(segment, nextSeqno);
                FileChannel channel = FileChannel.open(segment.file, StandardOpenOption.WRITE)) {
            channel.force(false);
            boolean isLast = endSeqno == Long.MAX_VALUE;
            long durableEndSeqno;
            boolean isHeaderTorn = false;
            CorruptionException missingSyncMark = null;
            try {
                durableEndSeqno = isLast ? reader.readSyncMark() : endSeqno;
            } catch (CorruptionException exception) {
                // Each sync rewrites the header, so a power loss can tear it.
                isHeaderTorn = true;
                OptionalLong copy = reader.findLatestSyncMarkCopy();
                missingSyncMark = copy.isPresent() ? null : exception;
                durableEndSeqno = copy.orElse(segment.firstSeqno);
            }
            while (nextSeqno < endSeqno) {
                long offset = reader.getOffset();
                byte[] record = nextSeqno < durableEndSeqno ? reader.readRecord() : reader.tryReadRecord();
                if (record == null) {
                    if (!reader.isAtEndMark()) {
                        if (missingSyncMark != null) {
                            throw missingSyncMark;
                        }
                        hasInvalidTail = isHeaderTorn || reader.usesEndMarks();
                    }
                    if (isHeaderTorn) {
                        StateFile.writeFully(channel, segment.encodeEndMarkFlag(), Segment.SYNC_MARK_BYTES);
                    }
                    tailRewrite.rewriteRecords();
                    // The recovered tail will be reported as durable, so damage to it must be detected from now on.
                    StateFile.writeFully(channel, segment.encodeSyncMark(nextSeqno), 0);
                    return;
                }
                if (nextSeqno >= firstSeqno) {
                    consumer.accept(record);
                }
                if (nextSeqno >= durableEndSeqno) {
                    tailRewrite.addRecord(nextSeqno, record, offset);
                }
                nextSeqno++;
            }
        }
    }

    /** Returns why the recovered log may lack records that were durable. */
    public Optional<String> getDamage() {
        return Optional.ofNullable(damage);
    }

    /** Returns whether an invalid record follows the recovered log. It is either a torn write or damage to the last synced group. */
    public boolean hasInvalidTail() {
        return hasInvalidTail;
    }

    /** Returns the bytes that {@link #createPortable} or {@link #reset} stored, or none if the manifest was lost. */
    public byte[] getBase() {
        return manifest.base().clone();
    }

    /** Returns the seqno of the first retained record, or 0 if the log was never written. */
    public long getFirstSeqno() {
        List<Segment> segments = manifest.segments();
        return segments.isEmpty() ? 0 : segments.getFirst().firstSeqno;
    }

    /** Returns the seqno after the last record, or 0 if the log was never written. Writer's thread only. */
    public long getNextSeqno() {
        return nextSeqno;
    }

    /** Returns the disk space of the retained segments, approximately. */
    public long getSizeBytes() {
        return (long) manifest.segments().size() * segmentBytes;
    }

    /**
     * Appends a record, which is durable after {@link #sync}. If the log holds {@code seqno}, that record and all later
     * ones are durably removed first.
     *
     * @throws IOException if a write fails. All records since the last {@link #sync} must then be appended again
     */
    public void append(long seqno, byte[] record) throws IOException {
        appendRecord(seqno, record, false);
    }

    /**
     * As {@link #append}, but pads the record to the end of its page; reads return the padding too. Use it for the last
     * record before a {@link #sync}, so that no later write touches a page with durable records.
     */
    public void appendPadded(long seqno, byte[] record) throws IOException {
        appendRecord(seqno, record, true);
    }

    private void appendRecord(long seqno, byte[] record, boolean isPadded) throws IOException {
        if (record.length == 0 || record.length > MAX_RECORD_BYTES || (seqno > nextSeqno && getFirstSeqno() != 0)) {
            throw new IllegalArgumentException(
                    "cannot append: seqno=%d, nextSeqno=%d, recordBytes=%d".formatted(seqno, nextSeqno, record.length));
        }
        try {
            if (writer == null || seqno != nextSeqno) {
                sync();
                close();
                List<Segment> retained = manifest.segments().subList(0, manifest.findSegmentIndex(seqno - 1) + 1);
                startSegment(manifest.base(), retained, seqno);
                sync();
            } else if (writer.getEndOffset() + Segment.RECORD_HEADER_BYTES + record.length > segmentBytes
                    && writer.getEndOffset() > Segment.FIRST_RECORD_OFFSET) {
                continueInNewSegment(writer);
            }
            SegmentWriter currentWriter = Objects.requireNonNull(writer);
            currentWriter.appendRecord(isPadded ? currentWriter.padRecord(record) : record);
            hasUnsyncedRecords = true;
            nextSeqno++;
        } catch (IOException exception) {
            close();
            throw exception;
        }
    }

    private void continueInNewSegment(SegmentWriter fullWriter) throws IOException {
        if (fullWriters.size() == MAX_UNSYNCED_SEGMENTS) {
            sync();
        }
        fullWriter.writeRecords();
        fullWriters.add(fullWriter);
        startSegment(manifest.base(), getNextManifest().segments(), nextSeqno);
    }

    private Manifest getNextManifest() {
        return Objects.requireNonNullElse(nextManifest, manifest);
    }

    /** Returns whether the next {@link #sync} replaces the manifest, so that a {@link #trimPrefix} before it costs no fsync. */
    public boolean hasManifestChange() {
        return nextManifest != null;
    }

    /** Makes all appended records durable. After a failure, they must be appended again. */
    public void sync() throws IOException {
        try {
            if (writer != null && hasUnsyncedRecords) {
                writer.writeRecords();
            }
            if (nextManifest != null) {
                replaceManifest(nextManifest);
            } else if (writer != null && hasUnsyncedRecords) {
                writer.syncFile();
            }
            hasUnsyncedRecords = false;
        } catch (IOException exception) {
            close();
            throw exception;
        }
    }

    /** Atomically and durably replaces the log by an empty one that continues at {@code firstSeqno}. */
    public void reset(long firstSeqno, byte[] base) throws IOException {
        close();
        startSegment(base, List.of(), firstSeqno);
        sync();
    }

    /**
     * Removes the oldest segments while the log is larger than {@code retentionBytes}, but no record after
     * {@code lastRemovableSeqno} and never the last segment. Returns whether it removed any, in which case it has synced.
     */
    public boolean trimPrefix(long lastRemovableSeqno, long retentionBytes) throws IOException {
        List<Segment> segments = getNextManifest().segments();
        int removedCount = (int) Math.min(
                getNextManifest().findSegmentIndex(lastRemovableSeqno + 1),
                segments.size() - retentionBytes / segmentBytes);
        if (removedCount <= 0) {
            return false;
        }
        nextManifest = new Manifest(manifest.base(), segments.subList(removedCount, segments.size()));
        sync();
        return true;
    }

    private void startSegment(byte[] base, List<Segment> retainedSegments, long firstSeqno) throws IOException {
        // After a failure the file does not return to the pool, because the manifest on disk may name it.
        Segment segment = new Segment(pool.takeFile(), RANDOM.nextInt(), firstSeqno);
        SegmentWriter segmentWriter = new SegmentWriter(segment, writeBuffer);
        try {
            segmentWriter.initializeFile();

        } catch (IOException exception) {
            segmentWriter.close();
            throw exception;
        }
        List<Segment> segments = new ArrayList<>(retainedSegments);
        segments.add(segment);
        nextManifest = new Manifest(base, segments);
        writer = segmentWriter;
        nextSeqno = firstSeqno;
    }

    /** Syncs the open segments and the replacement's file at the same time, so that it all takes as long as two fsyncs. */
    private void replaceManifest(Manifest replacement) throws IOException {
        List<Future<?>> syncs = new ArrayList<>();
        Path temporaryFile;
        try (ExecutorService executor = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("ordo-log-sync").factory())) {
            for (SegmentWriter openWriter : listOpenWriters()) {
                syncs.add(executor.submit(() -> {
                    openWriter.syncFile();
                    return openWriter;
                }));
            }
            temporaryFile = StateFile.writeReplacement(getManifestFile(directory), replacement.encode(), true);
        }
        for (Future<?> sync : syncs) {
            if (sync.state() == Future.State.FAILED) {
                Throwables.throwIfUnchecked(sync.exceptionNow());
                throw (IOException) sync.exceptionNow();
            }
        }
        StateFile.installReplacement(temporaryFile, getManifestFile(directory));
        nextManifest = null;
        List<Segment> removedSegments = new ArrayList<>(manifest.segments());
        removedSegments.removeAll(replacement.segments());
        manifest = replacement;
        removedSegments.forEach(segment -> pool.releaseFile(segment.file));
        while (!fullWriters.isEmpty()) {
            fullWriters.removeLast().close();
        }
    }

    private List<SegmentWriter> listOpenWriters() {
        List<SegmentWriter> openWriters = new ArrayList<>(fullWriters);
        if (writer != null) {
            openWriters.add(writer);
        }
        return openWriters;
    }

    /**
     * Returns the durable records from {@code firstSeqno} to {@code lastSeqno}, inclusive. It stops early once they
     * reach {@code maxBytes}, or where they are no longer retained.
     *
     * @throws CorruptionException if a retained record is damaged
     */
    public List<byte[]> readRecords(long firstSeqno, long lastSeqno, long maxBytes) throws IOException {
        Manifest current = manifest;
        List<byte[]> records = new ArrayList<>();
        long byteCount = 0;
        for (int index = current.findSegmentIndex(firstSeqno);
                index >= 0 && firstSeqno + records.size() <= lastSeqno && byteCount < maxBytes;
                index++) {
            Segment segment = current.segments().get(index);
            long endSeqno = Math.min(lastSeqno, current.getEndSeqno(index) - 1) + 1;
            try (SegmentReader reader = new SegmentReader(segment, firstSeqno + records.size())) {
                while (reader.getNextSeqno() < endSeqno && byteCount < maxBytes) {
                    byte[] record = reader.readRecord();
                    if (reader.getNextSeqno() > firstSeqno) {
                        records.add(record);
                        byteCount += record.length;
                    }
                }
            } catch (IOException exception) {
                if (manifest.segments().contains(segment)) {
                    throw exception;
                }
                break; // The file was recycled during the read.
            }
        }
        return records;
    }

    /** Prepares files for the next segments, and deletes excess ones. It is slow, so call it off the writer's thread. */
    public void adjustSpareFiles(boolean isDiskFull) throws IOException {
        pool.adjustSpareFiles(isDiskFull);
    }

    /** Returns the disk space of the spare files, approximately. */
    public long getSpareBytes() {
        return pool.getSpareBytes();
    }

    /** Closes the current segment. Records since the last {@link #sync} may be lost. */
    @Override
    public void close() throws IOException {
        try (Closer closer = Closer.create()) {
            listOpenWriters().forEach(closer::register);
            fullWriters.clear();
            writer = null;
            nextManifest = null;
            hasUnsyncedRecords = false;
        }
    }
}
