package dev.ordo.transport;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts or decrypts one direction of a link with AES-128-GCM. The secret is random, belongs to one sender and one
 * TLS connection, and travels over that connection. The packet number is the nonce.
 *
 * <p>A datagram is the source site (8 bits), the packet number (64 bits), the encrypted body and the tag.
 */
final class DatagramCipher {
    static final int SECRET_BYTES = 32;
    private static final int HEADER_BYTES = 1 + Long.BYTES;
    private static final int TAG_BYTES = 16;
    static final int OVERHEAD_BYTES = HEADER_BYTES + TAG_BYTES;
    private static final int KEY_BYTES = 16;
    private static final int NONCE_BYTES = 12;
    /** A key is derived for each 2^24 packets, which keeps it within the usage limits of GCM. */
    private static final int KEY_EPOCH_SHIFT = 24;

    private final byte[] secret;
    private final Cipher cipher;
    private long keyEpoch;
    private SecretKeySpec key;

    DatagramCipher(byte[] secret) {
        this.secret = secret;
        key = deriveKey(secret, 0);
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("the JDK has no AES-GCM", exception);
        }
    }

    /** Returns a number that identifies the secret without revealing it. */
    long computeId() {
        return Hashing.hmacSha256(secret).hashLong(-1).asLong();
    }

    static int getSourceId(byte[] datagram) {
        return datagram[0] & 0xFF;
    }

    static long getPacketNumber(byte[] datagram) {
        return ByteBuffer.wrap(datagram).getLong(1);
    }

    /** Returns the datagram. The caller never repeats a {@code packetNumber}. */
    byte[] encryptBody(int sourceId, long packetNumber, byte[] body) {
        byte[] datagram = ByteBuffer.allocate(OVERHEAD_BYTES + body.length)
                .put((byte) sourceId)
                .putLong(packetNumber)
                .array();
        try {
            initializeCipher(Cipher.ENCRYPT_MODE, packetNumber);
            cipher.doFinal(body, 0, body.length, datagram, HEADER_BYTES);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("cannot encrypt packetNumber=" + packetNumber, exception);
        }
        return datagram;
    }

    /** Returns the body of a datagram longer than {@link #OVERHEAD_BYTES}, or null if it is not authentic. */
    byte @Nullable [] decryptDatagram(byte[] datagram) {
        try {
            initializeCipher(Cipher.DECRYPT_MODE, getPacketNumber(datagram));
            return cipher.doFinal(datagram, HEADER_BYTES, datagram.length - HEADER_BYTES);
        } catch (AEADBadTagException _) {
            return null;
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("cannot decrypt datagramBytes=" + datagram.length, exception);
        }
    }

    private void initializeCipher(int mode, long packetNumber) throws GeneralSecurityException {
        if (packetNumber >>> KEY_EPOCH_SHIFT != keyEpoch) {
            keyEpoch = packetNumber >>> KEY_EPOCH_SHIFT;
            key = deriveKey(secret, keyEpoch);
        }
        byte[] nonce = ByteBuffer.allocate(NONCE_BYTES).putLong(packetNumber).array();
        cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
    }

    private static SecretKeySpec deriveKey(byte[] secret, long epoch) {
        return new SecretKeySpec(Hashing.hmacSha256(secret).hashLong(epoch).asBytes(), 0, KEY_BYTES, "AES");
    }
}
