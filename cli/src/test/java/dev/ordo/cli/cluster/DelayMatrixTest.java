package dev.ordo.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DelayMatrixTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "site,a,b\na,0,2.5\nb,3,0\n",
                "\uFEFFsite,A,B\r\n\r\nb,3,0\r\na, 0, \"2.5\"\r\n,,\r\n",
                "Delays;;\nsite;a;b;\na;0;2,5;\nb;3;0;",
                "\ta\tb\na\t0\t2.5\nb\t3\t0\n"
            })
    void readsMatrixAsSpreadsheetsSaveIt(String text) throws IOException {
        assertThat(read(text, 2))
                .isEqualTo(new DelayMatrix(List.of("a", "b"), List.of(List.of(0.0, 2.5), List.of(3.0, 0.0))));
    }

    @Test
    void namesTheCauseOfAnError() {
        assertThatThrownBy(() -> read("site,a,b\na,0,x\nb,3,0", 2)).hasMessageContaining("'x' in the row of site 'a'");
        assertThatThrownBy(() -> read("site,a,b\na,0,1", 2)).hasMessageContaining("one row for site 'b'");
        assertThatThrownBy(() -> read("site,a,b\na,0,1\nb,1,0", 3))
                .hasMessageContaining("has 2 sites, but the cluster has 3");
    }

    @Test
    void repeatsDefaultRowsPastNineSites() throws IOException {
        DelayMatrix matrix = DelayMatrix.createDefault(11);
        assertThat(matrix.names()).doesNotHaveDuplicates();
        assertThat(matrix.getDelayMillis(10, 2)).isEqualTo(31);
        assertThat(matrix.getDelayMillis(10, 1)).isEqualTo(20);
    }

    private DelayMatrix read(String text, int siteCount) throws IOException {
        return DelayMatrix.read(Files.writeString(directory.resolve("wan.csv"), text), siteCount);
    }
}
