package dev.ordo.sql.function;

import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.error.SqlState;
import dev.ordo.sql.type.NetworkAddress;
import dev.ordo.sql.type.SqlType;
import dev.ordo.sql.type.Types;
import java.math.BigInteger;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** The functions and operators of inet and cidr. */
final class NetworkFunctions {
    private NetworkFunctions() {}

    static void register(Definitions all) {
        defineTest(all, ">>=", NetworkAddress::contains);
        defineTest(all, "<<=", (left, right) -> right.contains(left));
        defineTest(all, ">>", (left, right) -> left.contains(right) && !right.contains(left));
        defineTest(all, "<<", (left, right) -> right.contains(left) && !left.contains(right));
        defineTest(all, "&&", NetworkAddress::overlaps);
        defineTest(all, "inet_same_family", (left, right) -> left.isIpv4() == right.isIpv4());
        defineAccessor(all, "host", Types.TEXT, NetworkAddress::formatHost);
        defineAccessor(all, "masklen", Types.INT4, value -> (long) value.prefixLength());
        defineAccessor(all, "family", Types.INT4, value -> value.isIpv4() ? 4L : 6L);
        defineAccessor(all, "network", Types.CIDR, value -> value.getNetwork().encode());
        defineAccessor(
                all,
                "broadcast",
                Types.INET,
                value -> value.withAddress(value.address().or(value.getHostMask()))
                        .encode());
        defineAccessor(all, "hostmask", Types.INET, value -> encodeHost(value, value.getHostMask()));
        defineAccessor(
                all,
                "netmask",
                Types.INET,
                value -> encodeHost(
                        value, value.withPrefixLength(0).getHostMask().andNot(value.getHostMask())));
        all.define("set_masklen", Types.INET, Types.INET, Types.INT4)
                .binary((byte[] value, Long length) ->
                        changePrefixLength(value, length).encode());
        all.define("set_masklen", Types.CIDR, Types.CIDR, Types.INT4)
                .binary((byte[] value, Long length) ->
                        changePrefixLength(value, length).getNetwork().encode());
        all.define("+", Types.INET, Types.INET, Types.INT8)
                .binary((byte[] value, Long offset) -> addOffset(value, BigInteger.valueOf(offset)));
        all.define("+", Types.INET, Types.INT8, Types.INET)
                .binary((Long offset, byte[] value) -> addOffset(value, BigInteger.valueOf(offset)));
        all.define("-", Types.INET, Types.INET, Types.INT8)
                .binary((byte[] value, Long offset) ->
                        addOffset(value, BigInteger.valueOf(offset).negate()));
        all.define("-", Types.INT8, Types.INET, Types.INET)
                .binary((byte[] left, byte[] right) ->
                        subtract(NetworkAddress.decode(left), NetworkAddress.decode(right)));
    }

    private static void defineTest(Definitions all, String name, BiPredicate<NetworkAddress, NetworkAddress> test) {
        all.define(name, Types.BOOL, Types.INET, Types.INET)
                .binary((byte[] left, byte[] right) ->
                        test.test(NetworkAddress.decode(left), NetworkAddress.decode(right)));
    }

    private static void defineAccessor(
            Definitions all, String name, SqlType resultType, Function<NetworkAddress, Object> accessor) {
        all.define(name, resultType, Types.INET).unary((byte[] value) -> accessor.apply(NetworkAddress.decode(value)));
    }

    private static byte[] encodeHost(NetworkAddress family, BigInteger address) {
        return new NetworkAddress(family.bitCount(), address, family.bitCount()).encode();
    }

    private static NetworkAddress changePrefixLength(byte[] encoding, long length) {
        NetworkAddress value = NetworkAddress.decode(encoding);
        if (length < -1 || length > value.bitCount()) {
            throw SqlException.invalidParameter("invalid mask length: " + length);
        }
        return value.withPrefixLength(length < 0 ? value.bitCount() : (int) length);
    }

    private static long subtract(NetworkAddress left, NetworkAddress right) {
        if (left.isIpv4() != right.isIpv4()) {
            throw SqlException.invalidParameter("cannot subtract inet values of different sizes");
        }
        BigInteger difference = left.address().subtract(right.address());
        if (difference.bitLength() >= Long.SIZE) {
            throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "result is out of range");
        }
        return difference.longValue();
    }

    private static byte[] addOffset(byte[] encoding, BigInteger offset) {
        NetworkAddress value = NetworkAddress.decode(encoding);
        BigInteger sum = value.address().add(offset);
        if (sum.signum() < 0 || sum.bitLength() > value.bitCount()) {
            throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "result is out of range");
        }
        return value.withAddress(sum).encode();
    }
}
