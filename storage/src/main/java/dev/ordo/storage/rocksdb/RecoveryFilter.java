package dev.ordo.storage.rocksdb;

import org.rocksdb.AbstractEventListener;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.Status;

/**
 * Keeps RocksDB from resuming by itself after a failed fsync of its directory. That failure leaves the flushed write buffer
 * in progress, so the next flush, and with it every close, would wait forever. The store has to be opened again instead.
 *
 * <p>The same follows any failed flush or write of the MANIFEST: the Java binding lacks their {@link BackgroundErrorReason}
 * values, and declines the recovery without calling the listener.
 */
final class RecoveryFilter extends AbstractEventListener {
    private volatile boolean isRecovering;

    RecoveryFilter() {
        super(EnabledEventCallback.ON_ERROR_RECOVERY_BEGIN, EnabledEventCallback.ON_ERROR_RECOVERY_COMPLETED);
    }

    @Override
    public boolean onErrorRecoveryBegin(BackgroundErrorReason reason, Status status) {
        // RocksDB names the operation only in the text of its status.
        boolean canRecover = !String.valueOf(status.getState()).contains("While fsync: a directory");
        isRecovering = canRecover;
        return canRecover;
    }

    @Override
    public void onErrorRecoveryCompleted(Status previousStatus) {
        isRecovering = false;
    }

    /** Returns whether RocksDB resumes by itself once there is space. */
    boolean isRecovering() {
        return isRecovering;
    }
}
