package dev.ordo.sql.type;

import com.google.common.base.Splitter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.function.FunctionContext;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Ordinary, extreme and invalid literals of each type. */
public final class SampleValues {
    /** A session in Europe/Berlin at a fixed time. */
    public static final FunctionContext CONTEXT = new FixedContext();

    private static final Map<String, String> LITERALS = Map.ofEntries(
            Map.entry("bool", "t|f| YES |of|o"),
            Map.entry("int2", "0|1|-1|7|32767|-32768|32768"),
            Map.entry("int4", "0|1|2|3|-1|-2|12|215|216| +7 |2147483647|-2147483648|1.5||2147483648"),
            Map.entry("int8", "0|1|-1|-256|-257|65536|9223372036854775807|-9223372036854775808|9223372036854775808"),
            Map.entry("float4", "0|-0|1.5|0.1|1234567|3e38|NaN|-inf|1e39"),
            Map.entry("float8", "0|-0|1|2.5|-3.5|0.1|1e15|1.5e-5|1e308|NaN|Infinity|1e-400|1d"),
            Map.entry("numeric", "0|0.00|1|1.0|2.5|-2.5|3|10|-0.004|0.5|12345.6789|1e20|99999.995|.|1e"),
            Map.entry(
                    "text",
                    "|a|b|Ab cD| a,b,,c |é😀z|\uFFFD|it's\\|,|1|%b%|_|^a.|(a)\\s?(.)|[a-c]+|%s-%L %%|hex|base64|escape|UTC|America/New_York|+03"),
            Map.entry("varchar", "|a|a "),
            Map.entry("bpchar", "|a|a  |b"),
            Map.entry("name", "a|UTF8"),
            Map.entry("char", "a|r"),
            Map.entry(
                    "int4range",
                    "[1,4)|(0,2]|[4,12]| Empty |(3,4)|(,)|[2,)|(,-1]|[ 1, \"3\" )|[4,1)|[1,2147483647]|[1,2|[1,2)x|(1,2,3)|[\"\",2)"),
            Map.entry("int8range", "[1,4)|(-9223372036854775808,9223372036854775807)|[0,9223372036854775807]|empty"),
            Map.entry("numrange", "[1,2.5)|[1.0,2.50]|(2.5,3]|[2.5,2.5]|[2.5,10)|(1,1]|(,1)|(0.5,)|(,)"),
            Map.entry(
                    "daterange",
                    "[2027-01-01,2027-06-30]|(-infinity,infinity]|[2027-01-01,)|(2027-01-01,2027-01-02)|[0044-03-15 BC,)"),
            Map.entry("tsrange", "[2027-01-01 10:00,2027-01-01 10:15:00.5]|(,infinity)|empty"),
            Map.entry("tstzrange", "[2027-01-01 10:00,2027-07-01 10:15Z)|(-infinity,)|[x,)"),
            Map.entry(
                    "int4multirange",
                    "{[1,4)}|{[0,2),[3,5),[12,)}| { } |{[5,7), empty ,[1,5)}|{(,-1],[2,2]}|{(,)}|{[1,2),}|{[1,2)|[1,2)"),
            Map.entry("nummultirange", "{[1,2.5),(2.5,3]}|{[1,2.5],(2.5,10)}|{}|{(,0.5),[1,1]}|{(0.5,)}"),
            Map.entry("tstzmultirange", "{[2027-01-01 10:00,2027-01-02Z),[2027-07-01,)}|{}"),
            Map.entry("oid", "0|23|4294967295"),
            Map.entry("bytea", "|\\x00|\\x0001ff|\\x61|a\\\\b\\001|\\x0|\\9"),
            Map.entry("bit", "|1|0101|1100|x1F0|12"),
            Map.entry("varbit", "|0|101100111|2"),
            Map.entry("inet", "192.0.2.7|192.0.2.7/24|::ffff:1.2.3.4|2001:db8::1/64|0.0.0.0/0|1.2.3"),
            Map.entry("cidr", "192.0.2.0/24|10|2001:db8::/32|192.0.2.7/24"),
            Map.entry("uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|{00EEBC999C0B4EF8BB6D6BB9BD380A11}|a0ee"),
            Map.entry(
                    "date",
                    "2027-01-31|2024-02-29|1999-12-31|0044-03-15 BC|infinity|Jan 8, 1999|1/8/99|20270328|08-Jan-1999|2027-01-07 +01|2027-02-30|2027-01"),
            Map.entry("time", "00:00|13:45:10.5|24:00|4:05 PM|040506|10:00:00+02|25:00|noon"),
            Map.entry(
                    "timestamp",
                    "2027-03-28 02:30|2026-10-25 02:30:00.123456|1969-12-31T23:59:59.9999995|2027-01-31|-infinity|epoch|2027-01-07 13:00:00+05|2027-13-01|x"),
            Map.entry(
                    "timestamptz",
                    "2027-03-27 02:30|2026-10-25 00:30:00.5Z|2026-10-25T01:30:00+00:00|1999-01-08 04:05:06 America/New_York|Fri Jan 08 04:05:06 1999 PST|2027-07-01 12:00 -0530|infinity|2027-01-01 00:00+16"),
            Map.entry(
                    "interval",
                    "0|1 day|24 hours|1 mon|-1 year 2 mons -3 days 04:05:06.789|1.5 weeks ago|P1Y2M3DT4H5M6.5S|1-2|3 4:05|90 min|-00:00:01|1.75 months|1 day 1 day|day"),
            Map.entry(
                    "json",
                    "{\"b\": [1, 2.0, {\"a\":null}], \"a\":\"x\\n\", \"a\" : 1e2}| [ \"a\" , true,null ] |null|\"a\"|1|{|"),
            Map.entry(
                    "jsonb",
                    "{\"b\": [1, 2.0, {\"a\":null}], \"aa\":\"x\\n\", \"a\":1e2}|[\"a\",true,null]|null|\"a\"|1|1.0|true|[]|{}|{\"b\":[2]}|[1,]|\"\\u0000\""),
            Map.entry("_int4", "{}|{1}|{1,2,NULL,1}| { 3 , \"2\" } |{1,}|1"),
            Map.entry("_text", "{}|{a}|{b,1}|{b,-1,a}|{b,9}|{\"a b\",NULL,\"NULL\",\"\",\"\\\"\",c\\,d }"));

    private SampleValues() {}

    /** Returns the types that have samples, in OID order. */
    public static List<SqlType> listTypes() {
        return Types.listAll().stream()
                .filter(type -> LITERALS.containsKey(type.name()))
                .toList();
    }

    /** Returns the valid and invalid literals of {@code type}. */
    public static List<String> listLiterals(SqlType type) {
        return LITERALS.containsKey(type.name()) ? Splitter.on('|').splitToList(LITERALS.get(type.name())) : List.of();
    }

    public static List<String> listValidLiterals(SqlType type) {
        return listLiterals(type).stream()
                .filter(literal -> isValid(type, literal))
                .toList();
    }

    public static List<Object> listValues(SqlType type) {
        return listValidLiterals(type).stream()
                .map(literal -> TextFormat.parse(type, literal, CONTEXT))
                .toList();
    }

    private static boolean isValid(SqlType type, String literal) {
        try {
            TextFormat.parse(type, literal, CONTEXT);
            return true;
        } catch (SqlException _) {
            return false;
        }
    }

    private static final class FixedContext implements FunctionContext {
        private final SqlTimeZone zone = SqlTimeZone.parse("Europe/Berlin");
        private final Random random = new Random(1);

        @Override
        public SqlTimeZone getTimeZone() {
            return zone;
        }

        @Override
        public long getTransactionTimestamp() {
            return 0;
        }

        @Override
        public long getStatementTimestamp() {
            return 0;
        }

        @Override
        public long getClockTimestamp() {
            return 0;
        }

        @Override
        public long nextRandomLong() {
            return random.nextLong();
        }
    }
}
