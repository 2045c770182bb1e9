package dev.ordo.broadcast.entry;

import dev.ordo.broadcast.wire.WireReader;
import dev.ordo.broadcast.wire.WireWriter;
import java.util.Arrays;

/**
 * The broadcast's replicated state at one seqno: the configuration, and each site's incarnation and last counter. It is
 * a function of the order up to that seqno.
 *
 * <p>Whoever applies entries keeps one instance, passes it every entry, and stores {@link #encode} atomically with the
 * applied state. The log below that state can then be trimmed. Instances are mutable and not thread-safe.
 */
public final class OrderState {
    private static final int FORMAT_VERSION = 1;

    private long seqno;
    private long view;
    private Configuration configuration;
    /** By site id; 0 before the site's first {@link Rejoin}. */
    private final long[] incarnations = new long[Configuration.MAX_SITE_ID + 1];
    /** By site id: the counter of the incarnation's last payload, or 0. */
    private final long[] counters = new long[Configuration.MAX_SITE_ID + 1];

    private OrderState(long seqno, long view, Configuration configuration) {
        this.seqno = seqno;
        this.view = view;
        this.configuration = configuration;
    }

    /**
     * Returns the state of a new cluster, whose first entry gets {@code seqno + 1}. The seqno is 0 unless the cluster
     * starts from existing data. All founding sites must use equal arguments.
     */
    public static OrderState createFounding(Configuration configuration, long seqno) {
        return new OrderState(seqno, 0, configuration);
    }

    /** Returns the seqno of the last applied entry. */
    public long getSeqno() {
        return seqno;
    }

    /** Returns the view number of the last applied entry. */
    public long getView() {
        return view;
    }

    public Configuration getConfiguration() {
        return configuration;
    }

    public long getIncarnation(int siteId) {
        return incarnations[siteId];
    }

    public long getCounter(int siteId) {
        return counters[siteId];
    }

    /** Returns whether the payload may be the next entry. This rule excludes duplicates. */
    public boolean accepts(Payload payload) {
        long lastCounter = counters[payload.originSiteId()];
        return payload.incarnation() == incarnations[payload.originSiteId()]
                && (payload.startsEpoch() ? payload.counter() > lastCounter : payload.counter() == lastCounter + 1);
    }

    /** Returns whether {@link #apply} accepts entry. Two histories can share view numbers, but hardly their payload counters. */
    public boolean isContinuedBy(Entry entry) {
        return entry.seqno() == seqno + 1
                && entry.getPreviousView() == view
                && (!(entry.body() instanceof Payload payload) || accepts(payload));
    }

    /** Advances to the entry, which must be the next one. */
    public void apply(Entry entry) {
        if (entry.seqno() != seqno + 1 || entry.getPreviousView() != view) {
            throw new AssertionError("entry does not continue the order: seqno=%d, previousView=%d, state=%s"
                    .formatted(entry.seqno(), entry.getPreviousView(), this));
        }
        switch (entry.body()) {
            case Payload payload -> {
                int originSiteId = payload.originSiteId();
                if (!accepts(payload)) {
                    throw new AssertionError(
                            "duplicate or gap in payloads: seqno=%d, originSiteId=%d, counter=%d, lastCounter=%d"
                                    .formatted(entry.seqno(), originSiteId, payload.counter(), counters[originSiteId]));
                }
                counters[originSiteId] = payload.counter();
            }
            case Rejoin rejoin -> {
                incarnations[rejoin.siteId()] = rejoin.incarnation();
                counters[rejoin.siteId()] = 0;
            }
            case Configuration nextConfiguration -> configuration = nextConfiguration;
            case View _ -> {}
        }
        seqno = entry.seqno();
        view = entry.view();
    }

    /** Returns false if this state provably does not follow from {@code earlier}, because it lacks one of its entries. */
    public boolean mayExtend(OrderState earlier) {
        for (int siteId = 1; siteId < incarnations.length; siteId++) {
            if (incarnations[siteId] == earlier.incarnations[siteId]
                    ? counters[siteId] < earlier.counters[siteId]
                    : incarnations[siteId] == 0) {
                return false;
            }
        }
        return seqno >= earlier.seqno && configuration.version() >= earlier.configuration.version();
    }

    public boolean hasSameIncarnations(OrderState other) {
        return Arrays.equals(incarnations, other.incarnations);
    }

    /** Returns an independent copy. */
    public OrderState copy() {
        OrderState copy = new OrderState(seqno, view, configuration);
        System.arraycopy(incarnations, 0, copy.incarnations, 0, incarnations.length);
        System.arraycopy(counters, 0, copy.counters, 0, counters.length);
        return copy;
    }

    /** Returns the versioned encoding, which is equal at all sites for one seqno. It takes about a microsecond. */
    public byte[] encode() {
        WireWriter writer = new WireWriter(1024).writeByte(FORMAT_VERSION);
        writer.writeVarLong(seqno).writeVarLong(view);
        EntryCodec.writeConfiguration(writer, configuration);
        for (int siteId = 1; siteId < incarnations.length; siteId++) {
            if (incarnations[siteId] != 0) {
                writer.writeVarLong(siteId).writeLong(incarnations[siteId]).writeVarLong(counters[siteId]);
            }
        }
        return writer.writeVarLong(0).toByteArray();
    }

    /** Decodes the result of {@link #encode}, or throws {@link dev.ordo.broadcast.wire.WireFormatException}. */
    public static OrderState decode(byte[] bytes) {
        WireReader reader = new WireReader(bytes);
        reader.expectVersion("order state", FORMAT_VERSION);
        OrderState state =
                new OrderState(reader.readVarLong(), reader.readVarLong(), EntryCodec.readConfiguration(reader));
        for (int siteId = reader.readSiteId(); siteId != 0; siteId = reader.readSiteId()) {
            state.incarnations[siteId] = reader.readLong();
            state.counters[siteId] = reader.readVarLong();
        }
        return state;
    }

    @Override
    public String toString() {
        return "OrderState[seqno=%d, view=%d]".formatted(seqno, view);
    }
}
