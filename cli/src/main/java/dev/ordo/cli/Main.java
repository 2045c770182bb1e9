package dev.ordo.cli;

import dev.ordo.cli.bench.BenchCommand;
import dev.ordo.cli.bench.DemoCommand;
import dev.ordo.cli.cluster.CheckoutCommands;
import dev.ordo.cli.cluster.ClusterCommand;
import dev.ordo.cli.history.HistoryCommand;
import dev.ordo.cli.recovery.BackupCommand;
import dev.ordo.cli.recovery.ImportCommand;
import dev.ordo.cli.recovery.ReplicaCommand;
import dev.ordo.cli.recovery.RestoreCommand;
import dev.ordo.cli.recovery.SiteCommand;
import dev.ordo.cli.recovery.VerifyCommand;
import dev.ordo.cli.site.InitCommand;
import dev.ordo.cli.site.ServerCommand;
import dev.ordo.cli.site.StatusCommand;
import dev.ordo.server.status.Release;
import dev.ordo.statemachine.evaluation.Replayer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code ordo} command and its subcommands. */
@Command(
        name = "ordo",
        description = "A fully replicated, serializable SQL database for wide-area networks.",
        version = "Ordo " + Release.VERSION,
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT)
public final class Main {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            InitCommand.class,
            ServerCommand.class,
            StatusCommand.class,
            ClusterCommand.class,
            BenchCommand.class,
            HistoryCommand.class,
            VerifyCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            ImportCommand.class,
            SiteCommand.class,
            ReplicaCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        // A restore, an offline backup and a start may apply entries.
        Thread.ofPlatform()
                .name("ordo-main")
                .stackSize(Replayer.STACK_BYTES)
                .uncaughtExceptionHandler((thread, failure) -> {
                    thread.getThreadGroup().uncaughtException(thread, failure);
                    System.exit(1);
                })
                .start(() -> runCommand(arguments));
    }

    private static void runCommand(String[] arguments) {
        // Files, logs and SQL results must not depend on the host's digits, calendar or case rules.
        Locale.setDefault(Locale.ROOT);
        boolean isServer = arguments.length > 0 && arguments[0].equals("server");
        System.exit(
                (isServer ? createCommandLine(List.of(ServerCommand.class)) : createCommandLine()).execute(arguments));
    }

    /** Returns the parser of all commands. A usage error has exit code 2, and a command's exception exit code 1. */
    public static CommandLine createCommandLine() {
        List<Class<?>> subcommands = new ArrayList<>(SUBCOMMANDS);
        ServiceLoader.load(CheckoutCommands.class).forEach(provider -> subcommands.addAll(provider.listCommands()));
        return createCommandLine(subcommands);
    }

    /** Inspecting all commands takes half a second, which a restarting site would spend twice. */
    private static CommandLine createCommandLine(List<Class<?>> subcommands) {
        CommandLine root = new CommandLine(new Main());
        subcommands.forEach(root::addSubcommand);
        return root.setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler((exception, _) -> ErrorReporter.reportUsageError(exception))
                .setExecutionExceptionHandler(
                        (exception, commandLine, _) -> ErrorReporter.reportFailure(exception, commandLine));
    }
}
