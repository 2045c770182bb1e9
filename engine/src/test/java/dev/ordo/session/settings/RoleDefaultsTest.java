package dev.ordo.session.settings;

import static dev.ordo.testkit.TestClient.catchError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ordo.statemachine.message.Message;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.testkit.VirtualSession;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An acknowledged change of a role's defaults applies to each later login. */
class RoleDefaultsTest {
    private static final String READ_TIME_ZONE = "SELECT current_setting('TimeZone')";

    private final VirtualCluster cluster = new VirtualCluster(3);
    private final VirtualSession administrator = new VirtualSession(cluster, 1, "administrator");

    @ParameterizedTest
    @ValueSource(strings = {"ordo.row_locks = off", "ordo.row_lock_idle_timeout = '1s'", "tcp_keepalives_idle = 5"})
    void defaultThatTheEarlierReleaseLacksWaitsForTheFinalization(String setting) {
        VirtualCluster mixedCluster = new VirtualCluster(1, 4);
        VirtualSession session = new VirtualSession(mixedCluster, 1, "administrator");
        assertThatThrownBy(() -> session.queryRows("ALTER ROLE ordo SET " + setting))
                .hasMessageContaining("until the upgrade is finalized");
        mixedCluster.finalizeUpgrade();
        session.queryRows("ALTER ROLE ordo SET " + setting);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 64})
    void changeWaitsForALaggingSiteOrReplica(int siteId) {
        cluster.apply(new Message.SetReplicaMembership(64, true));
        cluster.runUntil(cluster.startReplica(64).engine::isCurrent);
        cluster.settle();
        cluster.getSite(siteId).isInboundBlocked = true;
        cluster.schedule(Duration.ofMillis(700).toNanos(), () -> cluster.getSite(siteId).isInboundBlocked = false);
        administrator.queryRows("ALTER ROLE ordo SET TimeZone = 'Asia/Tokyo'");

        assertThat(new VirtualSession(cluster, siteId, "shop").queryRows(READ_TIME_ZONE))
                .containsExactly("Asia/Tokyo");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {READ_TIME_ZONE, "SHOW TimeZone", "BEGIN; SAVEPOINT s; SELECT 1; ROLLBACK TO s; SHOW TimeZone"})
    void loginWithoutALeaseGetsTheDefaultsAtItsFirstStatement(String query) {
        cluster.getSite(3).setCutOff(true);
        administrator.queryRows("ALTER ROLE ordo SET TimeZone = 'Asia/Tokyo'");
        VirtualSession session = new VirtualSession(cluster, 3, "shop");
        cluster.getSite(3).setCutOff(false);

        assertThat(session.queryRows(query)).endsWith("Asia/Tokyo");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"ISO | ISO, DMY", "ISO, MDY | ISO, MDY"})
    void lateDateOrderAppliesUnlessTheClientHasChosenOne(String dateStyle, String expectedStyle) {
        cluster.getSite(3).setCutOff(true);
        administrator.queryRows("ALTER ROLE ordo SET DateStyle = 'ISO, DMY'");
        VirtualSession session =
                new VirtualSession(cluster, 3, Map.of("user", "ordo", "DateStyle", dateStyle), "127.0.0.1");
        session.queryRows("SET DateStyle = ISO");
        cluster.getSite(3).setCutOff(false);

        assertThat(session.queryRows("SHOW DateStyle")).containsExactly(expectedStyle);
    }

    @Test
    void lateDefaultsKeepTheClientsOwnSettings() {
        administrator.queryRows("ALTER ROLE ordo SET search_path = archive, public");
        cluster.getSite(3).setCutOff(true);
        administrator.queryRows("""
                ALTER ROLE ordo RESET search_path; ALTER ROLE ordo SET TimeZone = 'Asia/Tokyo'; ALTER ROLE ordo SET app.tenant = north;
                ALTER ROLE ordo SET lock_timeout = '1s'; ALTER ROLE ordo SET default_transaction_read_only = on""");
        VirtualSession session =
                new VirtualSession(cluster, 3, Map.of("user", "ordo", "lock_timeout", "0"), "127.0.0.1");
        session.queryRows("SET TimeZone = 'UTC'");
        cluster.getSite(3).setCutOff(false);

        assertThat(catchError(() -> session.queryRows("CREATE TABLE sales (id int)"))
                        .code())
                .isEqualTo("25006");
        assertThat(
                        session.queryRows(
                                "SHOW TimeZone; SHOW lock_timeout; SHOW app.tenant; SHOW search_path; RESET TimeZone; SHOW TimeZone"))
                .containsExactly("UTC", "0", "north", "\"$user\", public", "Asia/Tokyo");
    }
}
