package dev.ordo.storage;

import java.util.Arrays;

/**
 * A cursor's current row, in arrays that the next row reuses. An array that was handed out by {@link #getKey()} or {@link
 * #getValue()} is never reused, so a caller that keeps every row pays for one copy of each.
 */
public final class RowBuffer {
    private static final byte[] EMPTY = {};

    public long seqno;

    private byte[] key = EMPTY;
    private int keyLength;
    private boolean isKeyShared;
    private byte[] value = EMPTY;
    private int valueLength;
    private boolean isValueShared;

    /** Sets the key's length, and returns the array into which the caller copies the key. */
    public byte[] resizeKey(int length) {
        if (isKeyShared || key.length < length) {
            key = new byte[length];
            isKeyShared = false;
        }
        keyLength = length;
        return key;
    }

    /** As {@link #resizeKey}, for the value. */
    public byte[] resizeValue(int length) {
        if (isValueShared || value.length < length) {
            value = length == 0 ? EMPTY : new byte[length];
            isValueShared = false;
        }
        valueLength = length;
        return value;
    }

    public void setKey(byte[] source, int length) {
        System.arraycopy(source, 0, resizeKey(length), 0, length);
    }

    public void setValue(byte[] source, int offset, int length) {
        System.arraycopy(source, offset, resizeValue(length), 0, length);
    }

    /** Makes the immutable array {@code sharedValue} the value, without a copy. */
    public void shareValue(byte[] sharedValue) {
        value = sharedValue;
        valueLength = sharedValue.length;
        isValueShared = true;
    }

    public byte[] getKeyBuffer() {
        return key;
    }

    public int getKeyLength() {
        return keyLength;
    }

    public byte[] getValueBuffer() {
        return value;
    }

    public int getValueLength() {
        return valueLength;
    }

    public byte[] getKey() {
        if (key.length != keyLength) {
            key = Arrays.copyOf(key, keyLength);
        }
        isKeyShared = true;
        return key;
    }

    public byte[] getValue() {
        if (value.length != valueLength) {
            value = Arrays.copyOf(value, valueLength);
        }
        isValueShared = true;
        return value;
    }

    public VersionedValue toRow() {
        return new VersionedValue(getValue(), seqno);
    }

    /** Compares the key with the first {@code length} bytes of {@code other}. */
    public int compareKey(byte[] other, int length) {
        return Arrays.compareUnsigned(key, 0, keyLength, other, 0, length);
    }
}
