package dev.ordo.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiteConfigurationTest {
    private static final Path FILE = Path.of("/etc/ordo/ordo.conf");
    private static final List<SiteAddress> SITES = List.of(
            new SiteAddress(1, "north", "10.0.0.1", 5432, 7432, 8432),
            new SiteAddress(2, "south", "south.example.com", 5432, 7432, 8432));
    private static final String CONTENT =
            SiteConfiguration.format(UUID.randomUUID(), 2, SITES, Map.of("memory.budget", "10GB"));

    @Test
    void readsGeneratedFileWithByteOrderMarkCrlfAndComments() {
        SiteConfiguration configuration =
                SiteConfiguration.parse(FILE, "\uFEFF" + CONTENT.replace("\n", "\r\n") + "cpu.count=3  # shared\r\n");
        assertThat(configuration.getSites()).isEqualTo(SITES);
        assertThat(configuration.getLocalSite().name()).isEqualTo("south");
        assertThat(configuration.getDataDirectory()).isEqualTo(Path.of("/etc/ordo/data"));
        assertThat(configuration.getBlockCacheBytes()).isEqualTo(2L << 30);
        assertThat(configuration.getJvmOptions()).contains("-Xmx4096m", "-XX:ActiveProcessorCount=3");
    }

    @Test
    void uncommentingEveryDefaultChangesNothing() {
        SiteConfiguration defaults = SiteConfiguration.parse(FILE, CONTENT);
        SiteConfiguration explicit = SiteConfiguration.parse(FILE, CONTENT.replaceAll("(?m)^#(?=[a-z])", ""));
        for (Setting<?> setting : Setting.getAll()) {
            assertThat(explicit.get(setting)).isEqualTo(defaults.get(setting));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            memory.haep = 1GB | unknown key 'memory.haep'
            memory.heap = 12 | wrong value '12' for 'memory.heap': expected a size
            memory.heap = 999999999TB | for 'memory.heap'
            engine.initial_window = 100 | expected a size of at least 1KB,
            cpu.count = 0 | for 'cpu.count': expected an integer between 1 and
            engine.early_abort = yes | expected true or false
            broadcast.failure_timeout = 400 | for 'broadcast.failure_timeout': expected a duration
            peer.proxy = host:99999 | for 'peer.proxy'
            archive.directory = '/mnt/archive' | expected a path without quotes
            site.id = 1 | duplicate key 'site.id'
            log.retention | expected 'key = value', found 'log.retention'
            site.3 = east, 10.0.0.3 | site 3: expected 'name, host,
            site.3 = east, 10.0.0.1, 1, 2, 5432 | another site has the address 10.0.0.1:5432
            site.3 = north, 10.0.0.3, 1, 2, 3 | another site has the name north
            site.255 = east, 10.0.0.3, 1, 2, 3 | id 255 is neither a site
            """)
    void namesWrongKeyOrValue(String line, String expectedMessage) {
        assertThatThrownBy(() -> SiteConfiguration.parse(FILE, CONTENT + line))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageStartingWith(FILE.toString())
                .hasMessageContaining(expectedMessage);
    }
}
