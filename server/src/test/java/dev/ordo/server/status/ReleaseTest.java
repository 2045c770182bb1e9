package dev.ordo.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ReleaseTest {
    @Test
    void hasTheVersionOfTheBuild() {
        assertThat(Path.of("pom.xml")).content().contains("<version>" + Release.VERSION + "</version>");
    }
}
