package dev.ordo.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class EnvironmentPasswordTest {
    @Test
    void readsUtf8InTheCLocale() throws Exception {
        ProcessBuilder builder = new ProcessBuilder(
                "sh",
                "-c",
                "ORDO_PASSWORD=$(printf 'p\\303\\244ss') LC_ALL=C exec \"$0\" -cp \"$1\" \"$2\"",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                System.getProperty("java.class.path"),
                Printer.class.getName());
        Process process = builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
        assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .isEqualTo("päss");
        assertThat(process.waitFor()).isZero();
    }

    static final class Printer {
        private Printer() {}

        public static void main(String[] arguments) {
            System.out.writeBytes(EnvironmentPassword.readPassword().getBytes(StandardCharsets.UTF_8));
            System.out.flush();
        }
    }
}
