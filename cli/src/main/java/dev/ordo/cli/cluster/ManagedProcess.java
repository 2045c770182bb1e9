package dev.ordo.cli.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A JVM that outlives the command that starts it, found again through a pid file.
 *
 * @param arguments the main class and its arguments, which also tell this process from one that reuses its pid
 */
record ManagedProcess(Path pidFile, Path logFile, List<String> arguments) {
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);
    private static final int LOG_TAIL_LINE_COUNT = 15;

    void start(List<String> jvmOptions) throws IOException, InterruptedException {
        waitWhileExiting();
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(jvmOptions);
        command.addAll(arguments);
        var builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().remove("ORDO_PASSWORD");
        Process process = builder.start();
        process.getOutputStream().close();
        JsonFiles.write(pidFile, process.pid());
    }

    Optional<ProcessHandle> find() throws IOException {
        String commandSuffix = String.join(" ", arguments);
        return findByPid()
                .filter(process -> process.info().commandLine().orElse("").endsWith(commandSuffix));
    }

    /** A power loss, which no process survives, can leave the pid file empty or filled with zeros. */
    private Optional<ProcessHandle> findByPid() throws IOException {
        String pid = Files.exists(pidFile) ? Files.readString(pidFile).trim() : "";
        return pid.isEmpty() ? Optional.empty() : ProcessHandle.of(JsonFiles.JSON.readValue(pid, Long.class));
    }

    /** Sends the signal with this name, such as STOP, if the process runs. */
    void sendSignal(String signal) throws IOException, InterruptedException {
        Optional<ProcessHandle> process = find();
        if (process.isPresent()) {
            new ProcessBuilder(
                            "sh",
                            "-c",
                            "kill -%s %d".formatted(signal, process.get().pid()))
                    .start()
                    .waitFor();
        }
    }

    /** Sends SIGKILL, and returns when the process has released its ports and files. */
    void kill() throws IOException, InterruptedException {
        Optional<ProcessHandle> process = find();
        if (process.isPresent()) {
            process.get().destroyForcibly();
            Polling.waitUntil(KILL_TIMEOUT, () -> !process.get().isAlive());
        }
        waitWhileExiting();
    }

    /** Sends SIGTERM, and wakes a paused process so that it can shut down. */
    void requestShutdown() throws IOException, InterruptedException {
        find().ifPresent(ProcessHandle::destroy);
        sendSignal("CONT");
    }

    /** Waits for a requested shutdown, and kills the process if it takes too long. */
    void waitForShutdown() throws IOException, InterruptedException {
        Optional<ProcessHandle> process = find();
        if (process.isPresent()
                && !Polling.waitUntil(SHUTDOWN_TIMEOUT, () -> !process.get().isAlive())) {
            kill();
        }
        waitWhileExiting();
    }

    /**
     * Waits for a process that {@link #find} no longer returns. Linux drops the command line when the main thread
     * exits, but the ports and file locks only with the last thread, which can take seconds on a busy core.
     */
    private void waitWhileExiting() throws IOException, InterruptedException {
        if (!Polling.waitUntil(
                EXIT_TIMEOUT,
                () -> findByPid().filter(ManagedProcess::isExiting).isEmpty())) {
            throw new IOException("the process of %s has not closed its files within %d s"
                    .formatted(pidFile, EXIT_TIMEOUT.toSeconds()));
        }
    }

    private static boolean isExiting(ProcessHandle process) {
        if (process.info().commandLine().isPresent()) {
            return false;
        }
        List<String> status;
        try {
            status = Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"), StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            return false;
        }
        // A zombie with one thread has closed its files. A kernel thread, which has reused the pid, has no command line
        // either.
        boolean isZombie = status.contains("State:\tZ (zombie)") && status.contains("Threads:\t1");
        return !isZombie && !status.contains("PPid:\t2");
    }

    void checkRunning(String name) throws IOException {
        if (find().isEmpty()) {
            List<String> lines = Files.readAllLines(logFile);
            String tail =
                    String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
            throw new IOException("%s is not running. The end of %s:%n%s".formatted(name, logFile, tail));
        }
    }
}
