package dev.ordo.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManagedProcessTest {
    private static final Path PYTHON = Path.of("/usr/bin/python3");

    /** Like a killed JVM, this process has no command line and then no descriptors while its last thread still runs. */
    private static final String SLOW_EXIT_SCRIPT = """
            import ctypes, os, sys, threading, time
            def finish_exit():
                while open("/proc/self/stat").read().rsplit(") ", 1)[1][0] != "Z":
                    time.sleep(0.01)
                print("exiting", flush=True)
                time.sleep(0.3)
                os.closerange(0, 256)
                time.sleep(1)
                open(sys.argv[1], "w").close()
            threading.Thread(target=finish_exit).start()
            ctypes.CDLL(None).pthread_exit(None)
            """;

    @TempDir
    Path directory;

    private ManagedProcess managedProcess;
    private Path exitMarker;

    @BeforeEach
    void createManagedProcess() {
        managedProcess = new ManagedProcess(directory.resolve("pid"), directory.resolve("log"), List.of("-version"));
        exitMarker = directory.resolve("exited");
    }

    @Test
    void startWaitsForExitingPredecessor() throws Exception {
        startExitingProcess();
        managedProcess.start(List.of());
        assertThat(exitMarker).exists();
    }

    @Test
    void killWaitsForExitingProcess() throws Exception {
        startExitingProcess();
        managedProcess.kill();
        assertThat(exitMarker).exists();
    }

    @Test
    void shutdownWaitsForExitingProcess() throws Exception {
        startExitingProcess();
        managedProcess.waitForShutdown();
        assertThat(exitMarker).exists();
    }

    @Test
    void killWaitsForMainThreadThatExitsLast() throws Exception {
        startExitingProcess("""
                import ctypes, mmap, os, sys, time
                def finish_exit(depth):
                    if depth:  # Moves the C stack away from the page of the command line.
                        return list(map(finish_exit, [depth - 1]))
                    address = int(open("/proc/self/stat").read().rsplit(") ", 1)[1].split()[45])
                    page, libc = ctypes.c_void_p(address - address % mmap.PAGESIZE), ctypes.CDLL(None)
                    libc.mprotect(page, 1, 0)
                    os.write(1, b"exiting")
                    os.closerange(0, 256)
                    time.sleep(2)
                    libc.mprotect(page, 1, mmap.PROT_READ | mmap.PROT_WRITE)
                    open(sys.argv[1], "w").close()
                finish_exit(200)
                """);
        try {
            managedProcess.kill();
            assertThat(exitMarker).exists();
        } finally {
            ProcessHandle.of(Long.parseLong(Files.readString(managedProcess.pidFile())))
                    .ifPresent(ProcessHandle::destroyForcibly);
        }
    }

    @Test
    void killIgnoresProcessThatReusesPid() throws Exception {
        Process unrelatedProcess = new ProcessBuilder("cat").start();
        try {
            Files.writeString(managedProcess.pidFile(), Long.toString(unrelatedProcess.pid()));
            managedProcess.kill();
            assertThat(unrelatedProcess.isAlive()).isTrue();
        } finally {
            unrelatedProcess.destroyForcibly();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void startReplacesPidFileThatLostItsContent(int zeroByteCount) throws Exception {
        Files.write(managedProcess.pidFile(), new byte[zeroByteCount]);
        assertThat(managedProcess.find()).isEmpty();
        managedProcess.start(List.of());
        assertThat(managedProcess.pidFile()).content().containsOnlyDigits();
    }

    private void startExitingProcess() throws IOException {
        startExitingProcess(SLOW_EXIT_SCRIPT);
    }

    private void startExitingProcess(String script) throws IOException {
        assumeTrue(Files.isExecutable(PYTHON) && Files.isDirectory(Path.of("/proc/self")), "needs Linux and " + PYTHON);
        Process process = new ProcessBuilder(PYTHON.toString(), "-c", script, exitMarker.toString()).start();
        Files.writeString(managedProcess.pidFile(), Long.toString(process.pid()));
        assertThat(process.inputReader().readLine()).isEqualTo("exiting");
    }
}
