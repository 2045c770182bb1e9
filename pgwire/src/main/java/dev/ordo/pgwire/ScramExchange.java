package dev.ordo.pgwire;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256_PLUS;
import static dev.ordo.pgwire.MessageReader.createProtocolError;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import dev.ordo.sql.auth.ScramVerifier;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The server's side of one SCRAM-SHA-256 exchange (RFC 5802 and RFC 7677). */
final class ScramExchange {
    private static final Pattern CLIENT_FIRST =
            Pattern.compile("((n|y|p=tls-server-end-point),,)(n=[^,]*,r=([\\x21-\\x2b\\x2d-\\x7e]+)(?:,.*)?)");
    private static final Pattern CLIENT_FINAL = Pattern.compile("(c=([^,]+),r=([^,]+)(?:,.*)?),p=([^,]+)");
    private static final int KEY_BYTES = 32;
    /** Its Base64 has no "=", which asyncpg would take for the start of an attribute. */
    private static final int NONCE_BYTES = 18;

    private static final SecureRandom RANDOM = new SecureRandom();

    private final ScramVerifier verifier;
    private final byte @Nullable [] channelBindingData;

    private String expectedChannelBinding = "";
    private String nonce = "";
    private String transcript = "";

    /**
     * @param verifier the user's verifier. If it is null, the exchange runs with a stable salt
     *     and random keys, so that an unknown user is indistinguishable from a wrong password
     * @param channelBindingData the hash of the server's certificate, or null without TLS
     */
    ScramExchange(
            String userName,
            @Nullable ScramVerifier verifier,
            byte[] mockSaltKey,
            byte @Nullable [] channelBindingData) {
        this.verifier = verifier != null ? verifier : createMockVerifier(userName, mockSaltKey);
        this.channelBindingData = channelBindingData;
    }

    private static ScramVerifier createMockVerifier(String userName, byte[] mockSaltKey) {
        byte[] userDigest = ScramFunctions.hmac(SCRAM_SHA_256, mockSaltKey, userName.getBytes(UTF_8));
        return new ScramVerifier(
                ScramVerifier.ITERATION_COUNT,
                Arrays.copyOf(userDigest, ScramVerifier.SALT_BYTES),
                ScramFunctions.salt(KEY_BYTES, RANDOM),
                ScramFunctions.salt(KEY_BYTES, RANDOM));
    }

    /** Returns whether this exchange checks the proof against {@code other}. */
    boolean hasVerifier(@Nullable ScramVerifier other) {
        return other != null && Arrays.equals(other.storedKey(), verifier.storedKey());
    }

    /** Returns the mechanisms to offer, the preferred one first. */
    List<String> getMechanisms() {
        return channelBindingData == null
                ? List.of(SCRAM_SHA_256.getName())
                : List.of(SCRAM_SHA_256_PLUS.getName(), SCRAM_SHA_256.getName());
    }

    /** Returns the server-first-message. */
    String handleClientFirst(String mechanism, String message) {
        if (!getMechanisms().contains(mechanism)) {
            throw createProtocolError("the client selected a SASL mechanism that was not offered");
        }
        Matcher fields = CLIENT_FIRST.matcher(message);
        if (!fields.matches()) {
            throw createProtocolError("malformed SCRAM client-first-message");
        }
        String bindingFlag = fields.group(2);
        boolean isBound = bindingFlag.startsWith("p");
        // The flag "y" says that the client saw no offer of channel binding, which reveals a downgrade if one was sent.
        if (isBound != mechanism.equals(SCRAM_SHA_256_PLUS.getName())
                || (bindingFlag.equals("y") && channelBindingData != null)) {
            throw createProtocolError("SCRAM channel binding negotiation failed");
        }
        byte[] binding = fields.group(1).getBytes(UTF_8);
        if (isBound && channelBindingData != null) {
            int headerLength = binding.length;
            binding = Arrays.copyOf(binding, headerLength + channelBindingData.length);
            System.arraycopy(channelBindingData, 0, binding, headerLength, channelBindingData.length);
        }
        expectedChannelBinding = Base64.getEncoder().encodeToString(binding);
        nonce = fields.group(4) + Base64.getEncoder().encodeToString(ScramFunctions.salt(NONCE_BYTES, RANDOM));
        String serverFirst = "r=" + nonce + ",s=" + Base64.getEncoder().encodeToString(verifier.salt()) + ",i="
                + verifier.iterationCount();
        transcript = fields.group(3) + "," + serverFirst;
        return serverFirst;
    }

    /** Returns the server-final-message, or null if the client's proof is wrong. */
    @Nullable
    String handleClientFinal(String message) {
        Matcher fields = CLIENT_FINAL.matcher(message);
        if (!fields.matches()) {
            throw createProtocolError("malformed SCRAM client-final-message");
        }
        if (!fields.group(2).equals(expectedChannelBinding) || !fields.group(3).equals(nonce)) {
            throw createProtocolError("the SCRAM channel binding or nonce does not match");
        }
        byte[] proof = decodeBase64(fields.group(4));
        String authMessage = transcript + "," + fields.group(1);
        if (proof.length != KEY_BYTES
                || !ScramFunctions.verifyClientProof(SCRAM_SHA_256, proof, verifier.storedKey(), authMessage)) {
            return null;
        }
        byte[] signature = ScramFunctions.serverSignature(SCRAM_SHA_256, verifier.serverKey(), authMessage);
        return "v=" + Base64.getEncoder().encodeToString(signature);
    }

    private static byte[] decodeBase64(String text) {
        try {
            return Base64.getDecoder().decode(text);
        } catch (IllegalArgumentException e) {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed Base64 in a SCRAM attribute", e);
        }
    }
}
