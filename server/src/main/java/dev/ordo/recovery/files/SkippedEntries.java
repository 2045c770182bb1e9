package dev.ordo.recovery.files;

import dev.ordo.broadcast.entry.Entry;
import dev.ordo.broadcast.entry.OrderState;
import dev.ordo.broadcast.entry.Payload;
import dev.ordo.log.StateFile;
import dev.ordo.sql.codec.ByteWriter;
import dev.ordo.statemachine.message.MessageCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The entries that all sites have agreed to skip, as one file each in a site's data directory. The log keeps them, and
 * is applied again after a crash. Thread-safe.
 */
public final class SkippedEntries {
    private static final Pattern FILE_NAME = Pattern.compile("skipped-(\\d{1,18})-(\\d{1,18})");

    private final Path directory;

    /** A forced view can give a skipped entry's seqno to another entry. */
    private final Map<Long, Long> viewsBySeqno = new ConcurrentHashMap<>();

    public SkippedEntries(Path directory) {
        this.directory = directory;
        try {
            for (Path file : CheckpointFile.listDirectory(directory)) {
                Matcher name = FILE_NAME.matcher(file.getFileName().toString());
                if (name.matches()) {
                    viewsBySeqno.put(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public boolean containsEntry(Entry entry) {
        return !viewsBySeqno.isEmpty() && viewsBySeqno.getOrDefault(entry.seqno(), -1L) == entry.view();
    }

    /** Returns whether a skipped entry may follow state. An entry of an earlier view cannot. */
    public boolean hasEntryAfter(OrderState state) {
        return viewsBySeqno.entrySet().stream()
                .anyMatch(entry -> entry.getKey() > state.getSeqno() && entry.getValue() >= state.getView());
    }

    public Set<Long> getSeqnos() {
        return Set.copyOf(viewsBySeqno.keySet());
    }

    /** Records entry durably. */
    public void addEntry(Entry entry) {
        try {
            StateFile.writePortable(directory.resolve("skipped-" + entry.seqno() + "-" + entry.view()), new byte[0]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        viewsBySeqno.put(entry.seqno(), entry.view());
    }

    /** Returns what is applied in the place of a skipped entry. */
    public static Entry removeMessages(Entry entry) {
        if (!(entry.body() instanceof Payload payload)) {
            return entry;
        }
        return new Entry(
                entry.seqno(),
                entry.view(),
                entry.stableSeqno(),
                new Payload(
                        payload.originSiteId(),
                        payload.incarnation(),
                        payload.counter(),
                        payload.startsEpoch(),
                        MessageCodec.encodeBatch(0, new ByteWriter())));
    }
}
