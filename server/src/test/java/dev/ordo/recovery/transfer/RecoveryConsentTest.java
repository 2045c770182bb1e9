package dev.ordo.recovery.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.recovery.TestNetwork;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryConsentTest {
    private static final Set<Integer> SURVIVOR_IDS = Set.of(4, 5);

    private final TestNetwork network = new TestNetwork();
    private final Map<Integer, RecoveryConsent> consentsBySiteId = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"4, 5", "5, 4"})
    void onlyOneSurvivorRecoversFromAConfiguration(int firstId, int secondId, @TempDir Path directory) {
        for (int siteId : SURVIVOR_IDS) {
            Donor donor = new Donor(null, directory, TransferSettings.createDefault(1 << 20));
            network.getTransport(siteId).setBulkHandler(donor);
            consentsBySiteId.put(siteId, donor.recoveryConsent);
        }
        assertThat(collectConsents(firstId, 1)).isNull();
        assertThat(collectConsents(secondId, 1)).contains("site " + firstId + " is recovering the majority");
        assertThat(collectConsents(firstId, 1)).isNull();
        assertThat(collectConsents(secondId, 2)).isNull();
    }

    @Test
    void silentSurvivorDoesNotConsent() {
        network.getTransport(5).setBulkHandler(_ -> {});
        consentsBySiteId.put(4, new RecoveryConsent());
        assertThat(collectConsents(4, 1)).contains("site 5 has not answered");
    }

    private String collectConsents(int siteId, long configurationVersion) {
        return consentsBySiteId
                .get(siteId)
                .collectConsents(network.getTransport(siteId), siteId, SURVIVOR_IDS, configurationVersion);
    }
}
