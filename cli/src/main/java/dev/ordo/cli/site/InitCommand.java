package dev.ordo.cli.site;

import dev.ordo.bench.EnvironmentPassword;
import dev.ordo.server.config.ClusterInitializer;
import dev.ordo.server.config.PrivateFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code ordo init}. */
@Command(
        name = "init",
        description = "Creates a cluster's id, certificates, and each site's configuration and data directory. The"
                + " password of the user ordo comes from ORDO_PASSWORD, or is generated.")
@SuppressWarnings("NullAway.Init") // picocli sets the options.
public final class InitCommand implements Callable<Integer> {
    @Mixin
    private NewClusterOptions options;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        List<ClusterInitializer.Site> sites = options.readSites();
        String givenPassword = EnvironmentPassword.readPassword();
        String password = Objects.requireNonNullElseGet(givenPassword, PrivateFiles::generatePassword);
        ClusterInitializer.initializeCluster(sites, options.getAuthorityDirectory(), password, options.getSettings());
        PrintWriter output = command.commandLine().getOut();
        options.printNextSteps(sites, output);
        if (givenPassword == null) {
            Path passwordFile = options.getOutputDirectory().resolve("password");
            PrivateFiles.createFile(passwordFile, password + "\n");
            output.printf("The password of the user ordo is in %s.%n", passwordFile);
        }
        return 0;
    }
}
