package dev.ordo.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.InetAddresses;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccessRulesTest {
    private static final AccessRules RULES = AccessRules.parse(
            "*@10.1.0.0/16, ordo@10.1.2.3,ordo@::1 , ann@example.com@2001:db8::/32, night shift@200.0.0.9/8,"
                    + " any6@::/0, high@fe80::/10");

    @ParameterizedTest
    @CsvSource({
        "shop, 10.1.255.255, true",
        "shop, 10.2.0.0, false",
        "shop, ::1, false",
        "ordo, 10.1.2.3, true",
        "ordo, 10.1.2.4, false",
        "ordo, ::1, true",
        "ordo, ::2, false",
        "ordo, 0.0.0.1, false",
        "ann@example.com, 2001:db8:ffff::1, true",
        "ann@example.com, 2001:db9::1, false",
        "night shift, 200.255.0.1, true",
        "night shift, 201.0.0.9, false",
        "any6, fe80::1, true",
        "any6, 10.1.0.1, false",
        "high, febf::1, true",
        "high, fec0::1, false"
    })
    void appliesRulesOfUserInsteadOfWildcard(String userName, String address, boolean expected) {
        assertThat(RULES.permitsLogin(userName, InetAddresses.forString(address)))
                .isEqualTo(expected);
        assertThat(AccessRules.parse("all").permitsLogin(userName, InetAddresses.forString(address)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "10.0.0.0/8",
                "a@10.0.0.0/33",
                "a@example.com",
                "a@10.0.0",
                "a@::1,",
                "a@10.0.0.1 *@10.0.0.0/8"
            })
    void refusesMalformedRules(String text) {
        assertThatThrownBy(() -> AccessRules.parse(text)).hasMessageContaining("such as");
    }
}
