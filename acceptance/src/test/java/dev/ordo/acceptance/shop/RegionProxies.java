package dev.ordo.acceptance.shop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.ordo.acceptance.TestCluster;
import dev.ordo.cli.cluster.ClusterLayout;
import dev.ordo.cli.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;

/** One region's HAProxy and PgBouncer. They run the files of {@code packaging/}, with other addresses and paths. */
final class RegionProxies implements AutoCloseable {
    private static final Path PROGRAM_DIRECTORY = Path.of("/usr/sbin");
    private static final Path PACKAGING_DIRECTORY = Path.of("../packaging");
    private static final Pattern SERVER_ADDRESS = Pattern.compile("\\S+\\.example\\.com:5432 port \\d+");

    final int haproxyPort = FreePorts.findBasePort() + 1;
    final int pgbouncerPort = haproxyPort + 1;

    private final Path directory;
    private final List<Process> processes = new ArrayList<>();

    RegionProxies(Path directory) {
        this.directory = directory;
    }

    static void assumeInstalled() {
        for (String program : List.of("haproxy", "pgbouncer")) {
            assumeTrue(Files.isExecutable(PROGRAM_DIRECTORY.resolve(program)), program + " is not installed");
        }
    }

    /** {@code siteIds} are in the order of preference. */
    void start(TestCluster sites, List<Integer> siteIds) throws IOException {
        Path tlsDirectory = sites.getCluster().getSiteDirectory(1).resolve("tls");
        String credentials = "monitor:"
                + Files.readString(tlsDirectory.resolve("monitor.password")).strip();
        // PgBouncer refuses to run as root, so another user must be able to read its files.
        Files.createDirectories(directory);
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
        writeFile("ca.crt", Files.readString(tlsDirectory.resolve("ca.crt")));
        writeFile("userlist.txt", "\"ordo\" \"%s\"\n".formatted(TestCluster.PASSWORD));

        ClusterLayout layout = sites.getCluster().getLayout();
        Iterator<Integer> remainingIds = siteIds.iterator();
        String haproxyConfiguration = SERVER_ADDRESS
                .matcher(readTemplate("haproxy.cfg"))
                .replaceAll(_ -> {
                    int site = remainingIds.next();
                    return "127.0.0.1:%d port %d".formatted(layout.getClientPort(site), layout.getAdminPort(site));
                });
        writeFile(
                "haproxy.cfg",
                haproxyConfiguration
                        .replaceAll(".*default-server check-ssl.*", "") // An HTTP port on loopback has no TLS.
                        .replace("bind 127.0.0.1:5432", "bind 127.0.0.1:" + haproxyPort)
                        .replace(
                                "${ORDO_MONITOR_AUTH}",
                                Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8))));
        writeFile(
                "pgbouncer.ini",
                readTemplate("pgbouncer.ini")
                        .replace("listen_port = 6432", "unix_socket_dir =\nlisten_port = " + pgbouncerPort)
                        .replace("port=5432", "port=" + haproxyPort));

        startProgram("haproxy", List.of("-db", "-f", "haproxy.cfg"));
        boolean isRoot = System.getProperty("user.name").equals("root");
        startProgram("pgbouncer", isRoot ? List.of("--user=nobody", "pgbouncer.ini") : List.of("pgbouncer.ini"));
    }

    private static String readTemplate(String name) throws IOException {
        return Files.readString(PACKAGING_DIRECTORY.resolve(name)).replaceAll("/etc/(ordo|pgbouncer)/", "");
    }

    private void writeFile(String name, String content) throws IOException {
        assertThat(content)
                .as("addresses that remain in " + name)
                .doesNotContainPattern("example\\.com|\\b[568]432\\b");
        Path file = Files.writeString(directory.resolve(name), content);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    }

    private void startProgram(String program, List<String> arguments) throws IOException {
        var command = new ArrayList<>(arguments);
        command.addFirst(PROGRAM_DIRECTORY.resolve(program).toString());
        Path logFile = Path.of("target", "%s-%s.log".formatted(program, directory.getFileName()));
        processes.add(new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start());
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
    }
}
