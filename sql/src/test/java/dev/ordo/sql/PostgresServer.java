package dev.ordo.sql;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/** A PostgreSQL server on loopback that the tests of one JVM share as their reference. It stops when the JVM exits. */
public final class PostgresServer {
    private static final String SERVER_USER = "postgres";
    private static PostgresServer instance;

    private final Path binaryDirectory;
    private final Path directory;
    private final int port;
    private int databaseCount;
    private int takenLogLength;

    private PostgresServer() throws IOException, InterruptedException {
        binaryDirectory = findBinaryDirectory();
        directory = Files.createTempDirectory("ordo-postgres");
        if (isRoot()) {
            Files.setOwner(
                    directory,
                    directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(SERVER_USER));
        }
        runProgram("initdb", "--pgdata=data", "--username=ordo", "--auth=trust", "--locale=C.UTF-8", "--no-sync");
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = socket.getLocalPort();
        }
        runProgram(
                "pg_ctl",
                "start",
                "--pgdata=data",
                "--log=log",
                "--wait",
                "--options=-p " + port + " -h 127.0.0.1 -k '' -c fsync=off -c jit=off -c timezone=UTC"
                        + " -c wal_level=logical -c wal_retrieve_retry_interval=20ms");
        Runtime.getRuntime().addShutdownHook(new Thread(this::stop));
    }

    /** Connects to a new, empty database. Skips the calling test if PostgreSQL is not installed. */
    public static synchronized Connection connectToNewDatabase()
            throws IOException, InterruptedException, SQLException {
        if (instance == null) {
            instance = new PostgresServer();
        }
        String name = "test" + ++instance.databaseCount;
        try (Connection connection = instance.connect("postgres");
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE DATABASE " + name);
        }
        Connection connection = instance.connect(name);
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET TimeZone = 'UTC'");
        }
        return connection;
    }

    /** Returns what the server has logged since the last call. */
    public static synchronized String takeLog() throws IOException {
        String log = Files.readString(instance.directory.resolve("log"), StandardCharsets.ISO_8859_1)
                .substring(instance.takenLogLength);
        instance.takenLogLength += log.length();
        return log;
    }

    private Connection connect(String databaseName) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/" + databaseName + "?user=ordo&binaryTransfer=false");
    }

    private static Path findBinaryDirectory() throws IOException {
        Path versions = Path.of("/usr/lib/postgresql");
        Assumptions.assumeTrue(Files.isDirectory(versions), "PostgreSQL is not installed in " + versions);
        try (Stream<Path> directories = Files.list(versions)) {
            return directories
                    .map(version -> version.resolve("bin"))
                    .filter(directory -> Files.isExecutable(directory.resolve("initdb")))
                    .min(Comparator.naturalOrder())
                    .orElseGet(() ->
                            Assumptions.abort("Assumption failed: no PostgreSQL server is installed in " + versions));
        }
    }

    private static boolean isRoot() {
        return System.getProperty("user.name").equals("root");
    }

    /** Runs a PostgreSQL program, which refuses to run as root. */
    private void runProgram(String name, String... arguments) throws IOException, InterruptedException {
        List<String> command =
                new ArrayList<>(isRoot() ? List.of("runuser", "--user=" + SERVER_USER, "--") : List.of());
        command.add(binaryDirectory.resolve(name).toString());
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(command + " failed: " + output);
        }
    }

    private void stop() {
        try {
            runProgram("pg_ctl", "stop", "--pgdata=data", "--mode=immediate");
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("could not stop the server in directory=" + directory, e);
        }
    }
}
