package dev.ordo.sql.type;

import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A value of inet or cidr.
 *
 * @param bitCount 32 for IPv4, and 128 for IPv6
 */
public record NetworkAddress(int bitCount, BigInteger address, int prefixLength) {
    private static final int IPV4_BITS = 32;
    private static final int IPV6_BITS = 128;
    private static final Pattern IPV4 = Pattern.compile("(\\d{1,3}(?:\\.\\d{1,3}){0,3})(?:/(\\d{1,3}))?");
    private static final Pattern IPV6 = Pattern.compile("([\\p{XDigit}:.]{2,45})(?:/(0|[1-9]\\d{0,2}))?");

    /** Returns bytes whose order is PostgreSQL's: by family, network, prefix length and address. */
    public byte[] encode() {
        return Bytes.concat(
                new byte[] {(byte) bitCount}, getNetwork().toBytes(), new byte[] {(byte) prefixLength}, toBytes());
    }

    public static NetworkAddress decode(byte[] encoding) {
        int byteCount = encoding.length / 2 - 1;
        return new NetworkAddress(
                byteCount * Byte.SIZE,
                new BigInteger(1, encoding, byteCount + 2, byteCount),
                Byte.toUnsignedInt(encoding[byteCount + 1]));
    }

    private byte[] toBytes() {
        byte[] bytes = address.setBit(bitCount).toByteArray();
        return Arrays.copyOfRange(bytes, 1, bytes.length);
    }

    public byte[] toWireFormat(SqlType type) {
        return Bytes.concat(
                new byte[] {
                    (byte) (isIpv4() ? 2 : 3),
                    (byte) prefixLength,
                    (byte) (type.isSameAs(Types.CIDR) ? 1 : 0),
                    (byte) (bitCount / Byte.SIZE)
                },
                toBytes());
    }

    public static NetworkAddress fromWireFormat(SqlType type, byte[] bytes) {
        int byteCount = bytes.length - 4;
        if (byteCount > 0
                && bytes[3] == byteCount
                && (bytes[0] == 2 ? byteCount == 4 : bytes[0] == 3 && byteCount == 16)) {
            NetworkAddress value = new NetworkAddress(
                    byteCount * Byte.SIZE, new BigInteger(1, bytes, 4, byteCount), Byte.toUnsignedInt(bytes[1]));
            if (value.isValidFor(type)) {
                return value;
            }
        }
        throw SqlException.format(SqlState.INVALID_BINARY_REPRESENTATION, "invalid external \"%s\" value", type);
    }

    private boolean isValidFor(SqlType type) {
        return prefixLength <= bitCount && (!type.isSameAs(Types.CIDR) || equals(getNetwork()));
    }

    public boolean overlaps(NetworkAddress other) {
        return contains(other) || other.contains(this);
    }

    public boolean isIpv4() {
        return bitCount == IPV4_BITS;
    }

    public BigInteger getHostMask() {
        return BigInteger.ONE.shiftLeft(bitCount - prefixLength).subtract(BigInteger.ONE);
    }

    public NetworkAddress getNetwork() {
        return withAddress(address.andNot(getHostMask()));
    }

    public NetworkAddress withAddress(BigInteger newAddress) {
        return new NetworkAddress(bitCount, newAddress, prefixLength);
    }

    public NetworkAddress withPrefixLength(int newLength) {
        return new NetworkAddress(bitCount, address, newLength);
    }

    /** Returns whether the network of other is this one or a part of it. */
    public boolean contains(NetworkAddress other) {
        return bitCount == other.bitCount
                && prefixLength <= other.prefixLength
                && getNetwork().equals(other.withPrefixLength(prefixLength).getNetwork());
    }

    static NetworkAddress parse(SqlType type, String text) {
        NetworkAddress value = text.contains(":") ? parseIpv6(text) : parseIpv4(text, type.isSameAs(Types.CIDR));
        if (value == null || !value.isValidFor(type)) {
            throw SqlException.format(
                            SqlState.INVALID_TEXT_REPRESENTATION,
                            "invalid input syntax for type %s: \"%s\"",
                            type,
                            text)
                    .withDetail(
                            value == null || value.prefixLength > value.bitCount
                                    ? null
                                    : "Value has bits set to right of mask.");
        }
        return value;
    }

    /** The last octets may be omitted. A cidr then needs no prefix length, and has at least that of its class. */
    private static @Nullable NetworkAddress parseIpv4(String text, boolean isCidr) {
        Matcher matcher = IPV4.matcher(text);
        if (!matcher.matches()) {
            return null;
        }
        int[] octets = Splitter.on('.')
                .splitToStream(matcher.group(1))
                .mapToInt(Integer::parseInt)
                .toArray();
        long address = 0;
        for (int i = 0; i < 4; i++) {
            address = (address << Byte.SIZE) + (i < octets.length ? octets[i] : 0);
        }
        int classLength =
                octets[0] >= 240 ? 32 : octets[0] >= 224 ? 8 : octets[0] >= 192 ? 24 : octets[0] >= 128 ? 16 : 8;
        int prefixLength = matcher.group(2) != null
                ? Integer.parseInt(matcher.group(2))
                : !isCidr
                        ? IPV4_BITS
                        : octets.length == 1 && octets[0] == 224 ? 4 : Math.max(classLength, octets.length * Byte.SIZE);
        return Ints.max(octets) > 255 || (!isCidr && prefixLength / Byte.SIZE > octets.length)
                ? null
                : new NetworkAddress(IPV4_BITS, BigInteger.valueOf(address), prefixLength);
    }

    private static @Nullable NetworkAddress parseIpv6(String text) {
        Matcher matcher = IPV6.matcher(text);
        if (!matcher.matches() || !InetAddresses.isInetAddress(matcher.group(1))) {
            return null;
        }
        byte[] bytes = InetAddresses.forString(matcher.group(1)).getAddress();
        // The JDK turns an IPv4-mapped address into its IPv4 address.
        BigInteger address = new BigInteger(1, bytes).or(BigInteger.valueOf(bytes.length == 4 ? 0xFFFF_0000_0000L : 0));
        return new NetworkAddress(
                IPV6_BITS, address, matcher.group(2) == null ? IPV6_BITS : Integer.parseInt(matcher.group(2)));
    }

    /** Without showsFullPrefix, a single host has no prefix length. */
    public String format(boolean showsFullPrefix) {
        return formatHost() + (showsFullPrefix || prefixLength < bitCount ? "/" + prefixLength : "");
    }

    public String formatHost() {
        String dottedQuad = InetAddresses.toAddrString(InetAddresses.fromInteger(address.intValue()));
        BigInteger highBits = address.shiftRight(IPV4_BITS);
        if (isIpv4()) {
            return dottedQuad;
        } else if (highBits.equals(BigInteger.valueOf(0xFFFF))) {
            return "::ffff:" + dottedQuad;
        }
        return highBits.signum() == 0 && address.bitLength() > Short.SIZE
                ? "::" + dottedQuad
                : InetAddresses.toAddrString(InetAddresses.fromIPv6BigInteger(address));
    }
}
