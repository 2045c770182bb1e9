package dev.ordo.recovery.files;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** Fails each fsync, rename, link and read of a scenario in turn, in a JVM that preloads file-faults.c. It needs gcc. */
@SuppressWarnings("restricted") // It calls the preloaded library.
public final class FileFaults {
    public static final int EIO = 5;
    public static final int ENOSPC = 28;

    private static final String FAILURE_PREFIX = "Failed operation: ";
    private static final long TIMEOUT_MINUTES = 10;

    private final String kind;
    private final int operationIndex;
    private final int errorNumber;
    private List<String> seenKinds = List.of();

    /** Has a public constructor without parameters. */
    public interface Scenario {
        /** Runs in the empty directory, and calls {@link #runWithFault} once. */
        void run(Path directory, FileFaults faults) throws Exception;
    }

    public interface Action {
        void run() throws Exception;
    }

    private FileFaults(String kind, int operationIndex, int errorNumber) {
        this.kind = kind;
        this.operationIndex = operationIndex;
        this.errorNumber = errorNumber;
    }

    /** Returns the operations that were failed, without digits, such as "fsync /MANIFEST-", if the scenario has passed with each. */
    public static List<String> failEachOperation(Class<? extends Scenario> scenario, int errorNumber, Path directory)
            throws IOException, InterruptedException {
        Path source = Files.write(
                directory.resolve("faults.c"), Resources.toByteArray(Resources.getResource("file-faults.c")));
        String library = directory.resolve("faults.so").toString();
        runProcess(
                new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", library, source.toString(), "-ldl", "-pthread"),
                directory);
        ProcessBuilder java = new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Xmx1g",
                FileFaults.class.getName(),
                scenario.getName(),
                Integer.toString(errorNumber),
                directory.toRealPath().toString());
        java.environment().put("LD_PRELOAD", library);
        java.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return runProcess(java, directory)
                .lines()
                .filter(line -> line.startsWith(FAILURE_PREFIX))
                .map(line -> line.substring(FAILURE_PREFIX.length()))
                .toList();
    }

    private static String runProcess(ProcessBuilder builder, Path directory) throws IOException, InterruptedException {
        Path outputFile = directory.resolve("output");
        Process process = builder.redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES);
        } finally {
            process.destroyForcibly();
        }
        int exitCode = process.waitFor();
        String output = Files.readString(outputFile);
        assertThat(exitCode)
                .withFailMessage("exitCode=%d: %s", exitCode, output.substring(Math.max(0, output.length() - 20_000)))
                .isZero();
        return output;
    }

    public static void main(String[] arguments) {
        try {
            Scenario scenario = Class.forName(arguments[0])
                    .asSubclass(Scenario.class)
                    .getConstructor()
                    .newInstance();
            int errorNumber = Integer.parseInt(arguments[1]);
            Path directory = Path.of(arguments[2], "run");
            // Background threads add operations at any time, so one count of all would skip some.
            for (String kind : new TreeSet<>(new FileFaults("", 0, errorNumber).runScenario(scenario, directory))) {
                int index = 0;
                while (Collections.frequency(
                                new FileFaults(kind, index, errorNumber).runScenario(scenario, directory), kind)
                        > index) {
                    index++;
                }
            }
            Runtime.getRuntime().halt(0);
        } catch (Exception | AssertionError e) {
            e.printStackTrace(System.out);
            Runtime.getRuntime().halt(1);
        }
    }

    private List<String> runScenario(Scenario scenario, Path directory) throws Exception {
        scenario.run(Files.createDirectory(directory), this);
        StoreDirectories.deleteRecursively(directory);
        return seenKinds;
    }

    /** Runs action, during which at most one operation below directory fails, on any thread. */
    public void runWithFault(Path directory, Action action) throws Exception {
        try (Arena arena = Arena.ofConfined()) {
            callLibrary(
                    "arm_fault",
                    FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, JAVA_INT, JAVA_INT),
                    arena.allocateFrom(directory.toString()),
                    arena.allocateFrom(kind),
                    operationIndex,
                    errorNumber);
            action.run();
        } finally {
            MemorySegment text = (MemorySegment) callLibrary("disarm_fault", FunctionDescriptor.of(ADDRESS));
            seenKinds = text.reinterpret(Long.MAX_VALUE).getString(0).lines().toList();
            if (!getFailedOperation().isEmpty()) {
                System.out.println(FAILURE_PREFIX + kind);
            }
        }
    }

    /** Returns the operation that {@link #runWithFault} has failed, or an empty string. */
    public String getFailedOperation() {
        return Collections.frequency(seenKinds, kind) > operationIndex ? kind : "";
    }

    private static Object callLibrary(String name, FunctionDescriptor descriptor, Object... arguments) {
        SymbolLookup library = SymbolLookup.libraryLookup(System.getenv("LD_PRELOAD"), Arena.global());
        try {
            return Linker.nativeLinker()
                    .downcallHandle(library.findOrThrow(name), descriptor)
                    .invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call name=" + name, e);
        }
    }
}
