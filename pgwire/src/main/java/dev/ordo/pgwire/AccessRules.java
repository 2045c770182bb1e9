package dev.ordo.pgwire;

import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Which users may log in from which addresses. The rules for {@code *} apply to the users that no rule names. */
public final class AccessRules {
    private static final String OTHER_USERS = "*";
    private static final Pattern RULE_PATTERN = Pattern.compile("(.+)@([0-9A-Fa-f.:]+)(?:/([0-9]{1,3}))?");
    private static final String EXPECTED_FORMAT =
            "all, or rules with commas between them, such as ordo@127.0.0.1, *@10.1.0.0/16";

    public static final AccessRules ALL = parse("*@0.0.0.0/0, *@::/0");

    private record Rule(String userName, Class<?> addressFamily, IpSubnetFilterRule subnet) {
        boolean containsAddress(InetAddress address) {
            return addressFamily.isInstance(address) && subnet.matches(new InetSocketAddress(address, 0));
        }
    }

    private final List<Rule> rules;

    private AccessRules(List<Rule> rules) {
        this.rules = rules;
    }

    /** Throws {@link IllegalArgumentException}, whose message describes the expected format. */
    public static AccessRules parse(String text) {
        return text.equals("all")
                ? ALL
                : new AccessRules(Splitter.on(',')
                        .trimResults()
                        .splitToStream(text)
                        .map(AccessRules::parseRule)
                        .toList());
    }

    private static Rule parseRule(String text) {
        Matcher matcher = RULE_PATTERN.matcher(text);
        if (!matcher.matches()
                || matcher.group(1).matches(".*@[0-9A-Fa-f.:/]+\\s.*")
                || !InetAddresses.isInetAddress(matcher.group(2))) {
            throw new IllegalArgumentException(EXPECTED_FORMAT);
        }
        InetAddress address = InetAddresses.forString(matcher.group(2));
        int bitCount = address.getAddress().length * Byte.SIZE;
        int prefixLength = matcher.group(3) == null ? bitCount : Integer.parseInt(matcher.group(3));
        if (prefixLength > bitCount) {
            throw new IllegalArgumentException(EXPECTED_FORMAT);
        }
        return new Rule(
                matcher.group(1).strip(),
                address.getClass(),
                new IpSubnetFilterRule(address, prefixLength, IpFilterRuleType.ACCEPT));
    }

    boolean permitsLogin(String userName, InetAddress address) {
        String ruleUser = rules.stream().anyMatch(rule -> rule.userName().equals(userName)) ? userName : OTHER_USERS;
        return rules.stream().anyMatch(rule -> rule.userName().equals(ruleUser) && rule.containsAddress(address));
    }
}
