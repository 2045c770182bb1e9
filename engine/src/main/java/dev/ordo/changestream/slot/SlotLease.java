package dev.ordo.changestream.slot;

import dev.ordo.changestream.log.SlotTable;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.SlotAction;
import dev.ordo.storage.StoreReader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One consumer's exclusive use of a slot. It sends the confirmed position with each renewal. Thread-safe. */
public final class SlotLease {
    static final long RENEWAL_INTERVAL_MILLIS = SlotTable.LEASE_MILLIS / 4;

    /** Groups confirmations in quick succession. Any other is sent at once, because a failure of the site loses an unsent one. */
    private static final long MIN_CONFIRMATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final SlotServices site;
    private final String slotName;
    private final boolean isTemporary;
    private final long ownerToken;

    /** Whether a stream has started on this temporary slot. Only its session uses it. */
    boolean hasStreamed;

    private long confirmedPosition;
    private long submittedPosition;
    private boolean isConfirmationScheduled;
    private @Nullable CompletableFuture<?> release;

    SlotLease(SlotServices site, String slotName, boolean isTemporary, long ownerToken) {
        this.site = site;
        this.slotName = slotName;
        this.isTemporary = isTemporary;
        this.ownerToken = ownerToken;
    }

    public boolean isTemporary() {
        return isTemporary;
    }

    /** Returns the slot in state. Throws if it is dropped, lost or another consumer's. */
    public SlotTable.Slot readSlot(StoreReader state) {
        SlotTable.Slot slot = SlotTable.read(state).getSlot(slotName);
        slot.checkOwner(ownerToken);
        slot.checkNotLost();
        return slot;
    }

    public synchronized void confirmPosition(long position) {
        if (position <= confirmedPosition) {
            return;
        }
        confirmedPosition = position;
        if (!isConfirmationScheduled) {
            sendConfirmation();
        }
    }

    /** Frees the slot, or drops a temporary one. The future never fails: a lease also ends by itself. */
    public synchronized CompletableFuture<?> releaseSlot() {
        if (release == null) {
            release = site.submitter().submit(createMessage(SlotAction.RELEASE));
        }
        return release;
    }

    synchronized Message createMessage(SlotAction action) {
        return new Message.ChangeSlot(action, slotName, ownerToken, confirmedPosition);
    }

    void scheduleRenewal() {
        site.scheduler().schedule(this::renewLease, TimeUnit.MILLISECONDS.toNanos(RENEWAL_INTERVAL_MILLIS));
    }

    private synchronized void renewLease() {
        if (trySendRenewal()) {
            scheduleRenewal();
        }
    }

    private synchronized void sendConfirmation() {
        isConfirmationScheduled = confirmedPosition > submittedPosition && trySendRenewal();
        if (isConfirmationScheduled) {
            site.scheduler().schedule(this::sendConfirmation, MIN_CONFIRMATION_INTERVAL_NANOS);
        }
    }

    private boolean trySendRenewal() {
        if (release != null || site.lease().isRevoked()) {
            return false;
        }
        site.submitter().send(createMessage(SlotAction.RENEW));
        submittedPosition = confirmedPosition;
        return true;
    }
}
