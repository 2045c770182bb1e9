package dev.ordo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class MainTest {
    @Test
    void rejectsUnknownCommand() {
        var errorOutput = new StringWriter();
        int exitCode =
                Main.createCommandLine().setErr(new PrintWriter(errorOutput)).execute("unknown");
        assertThat(exitCode).isEqualTo(2);
        assertThat(errorOutput.toString()).contains("unknown");
    }
}
