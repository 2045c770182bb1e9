package dev.ordo.cli.recovery;

import dev.ordo.bench.EnvironmentPassword;
import dev.ordo.recovery.PasswordReset;
import dev.ordo.recovery.startup.OfflineSite;
import dev.ordo.server.config.CertificateRotation;
import dev.ordo.server.config.ClusterInitializer;
import dev.ordo.server.config.JoiningSettings;
import dev.ordo.server.config.Setting;
import dev.ordo.server.config.SiteAddress;
import dev.ordo.server.config.SiteConfiguration;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ordo site}. */
@Command(name = "site", description = "Adds, replaces, removes and repairs sites.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class SiteCommand {
    @Spec
    CommandSpec specification;

    static final class NewSiteOptions {
        @Parameters(
                index = "0",
                paramLabel = "ID",
                description = "The id: 1 to 63 for a site, 64 to 254 for a replica.")
        int siteId;

        @Parameters(
                index = "1",
                paramLabel = "ADDRESS",
                description = "'name, host, client_port, peer_port, admin_port[, region[, standby]]', as in ordo.conf.")
        String address;

        @Option(
                names = "--output-dir",
                required = true,
                paramLabel = "DIR",
                description = "Receives the site's configuration and certificate; copy it to the site's machine.")
        Path outputDirectory;

        @Option(
                names = "--member-config",
                required = true,
                paramLabel = "FILE",
                description =
                        "The ordo.conf whose settings are copied: that of the replaced site, or of a similar one.")
        Path memberConfigurationFile;

        @Option(
                names = "--authority",
                required = true,
                paramLabel = "DIR",
                description = "The cluster's certificate authority, from `ordo init`.")
        Path authorityDirectory;

        @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of the new ordo.conf.")
        Map<String, String> settings = new HashMap<>();

        /** Prints the settings of {@code created}, those of {@code member} that it lacks, and how to start it. */
        void printSummary(SiteConfiguration member, SiteConfiguration created, PrintWriter output) {
            JoiningSettings derived = JoiningSettings.deriveFrom(member, created.getLocalSite(), settings);
            derived.values().forEach((key, value) -> output.printf("Set: %s = %s%n", key, value));
            derived.omittedValues()
                    .forEach((key, value) -> output.printf(
                            "Not copied, because it applies only to site %d: %s = %s%n",
                            member.getSiteId(), key, value));
            if (!created.getLocalSite().isReplica()
                    && created.get(Setting.ARCHIVE_DIRECTORY).isEmpty()) {
                output.println("The site does not archive, because archive.directory is not set.");
            }
            output.println("Start it with: ordo server --config " + created.getFile());
        }
    }

    @Command(
            description =
                    "Adds a site. Once started, it copies the rows and then begins to vote, unless it is a standby.")
    void add(@Mixin ConnectionOptions connection, @Mixin NewSiteOptions site) throws IOException, SQLException {
        putSite("ordo_add_site", connection, site);
    }

    @Command(description = "Moves a site whose machine is gone to a new machine, under the same id.")
    void replace(@Mixin ConnectionOptions connection, @Mixin NewSiteOptions site) throws IOException, SQLException {
        putSite("ordo_replace_site", connection, site);
    }

    @Command(description = "Gives a standby the vote of its region. The former voter becomes a standby.")
    void promote(@Mixin ConnectionOptions connection, @Parameters(paramLabel = "ID") int siteId)
            throws IOException, SQLException {
        printLine(connection.callFunction("ordo_promote_standby", siteId));
    }

    @Command(name = "set-region", description = "Puts a site into a region.")
    void setRegion(
            @Mixin ConnectionOptions connection,
            @Parameters(paramLabel = "ID") int siteId,
            @Parameters(paramLabel = "REGION") String region)
            throws IOException, SQLException {
        printLine(connection.callFunction("ordo_set_site_region", siteId, region));
    }

    @Command(description = "Removes a site, whether it runs or not.")
    void remove(@Mixin ConnectionOptions connection, @Parameters(paramLabel = "ID") int siteId)
            throws IOException, SQLException {
        printLine(connection.callFunction("ordo_remove_site", siteId));
    }

    @Command(
            name = "recover-majority",
            description = {
                "Continues with the connected site and those that it reaches, after a majority is lost for good.",
                "Acknowledged commits can be lost. Without --accept-data-loss it only says what would happen."
            })
    int recoverMajority(
            @Mixin ConnectionOptions connection,
            @Option(names = "--accept-data-loss", description = "Removes all unreachable sites.")
                    boolean acceptsDataLoss)
            throws IOException, SQLException {
        String description = connection.callFunction("ordo_recover_majority", false);
        LostSiteCheck.checkSitesAreLost(connection);
        printLine(acceptsDataLoss ? connection.callFunction("ordo_recover_majority", true) : description);
        return acceptsDataLoss ? 0 : 1;
    }

    @Command(
            name = "keep-store",
            description = {
                "Ends the quarantine of a stopped site's store, so that the site starts on its own rows.",
                "Use it only if no other site has better ones."
            })
    void keepStore(
            @Option(names = "--config", required = true, paramLabel = "FILE", description = "The site's ordo.conf.")
                    Path configurationFile)
            throws IOException {
        OfflineSite.keepStore(SiteConfiguration.load(configurationFile));
        printLine("The site keeps its store. Start it, and run `ordo verify`.");
    }

    @Command(
            name = "reset-password",
            description = {
                "Sets a user's password at all sites to ORDO_PASSWORD, without a login.",
                "Run it on a site's machine. It takes effect once that site is active."
            })
    void resetPassword(
            @Option(names = "--config", required = true, paramLabel = "FILE", description = "The site's ordo.conf.")
                    Path configurationFile,
            @Option(
                            names = "--user",
                            paramLabel = "NAME",
                            defaultValue = "ordo",
                            description = "The user (default: ordo).")
                    String userName)
            throws IOException {
        String password = EnvironmentPassword.readPassword();
        if (password == null) {
            throw new IllegalArgumentException("set ORDO_PASSWORD to the new password");
        }
        PasswordReset.writeRequest(SiteConfiguration.load(configurationFile), userName, password);
        printLine("The site changes the password as soon as it is active, and logs the result.");
    }

    @Command(
            name = "rotate-certificates",
            description = {
                "Writes a new authority and new keys for all sites, to install in three steps, without a restart.",
                "It asks the site of --member-config, or of --url, for the current sites. The password comes from ORDO_PASSWORD."
            })
    void rotateCertificates(
            @Mixin ConnectionOptions connection,
            @Option(
                            names = "--offline",
                            description = "Asks no site, and takes the sites and replicas that --member-config lists.")
                    boolean isOffline,
            @Option(
                            names = "--member-config",
                            required = true,
                            paramLabel = "FILE",
                            description = "The ordo.conf of a site, with a line for each replica.")
                    Path memberConfigurationFile,
            @Option(
                            names = "--authority",
                            required = true,
                            paramLabel = "DIR",
                            description = "A directory with the current ca.crt. The key is not needed.")
                    Path authorityDirectory,
            @Option(
                            names = "--output-dir",
                            required = true,
                            paramLabel = "DIR",
                            description = "A new directory for the files.")
                    Path outputDirectory)
            throws IOException {
        SiteConfiguration member = SiteConfiguration.load(memberConfigurationFile);
        List<SiteAddress> addresses = isOffline
                ? member.getSitesAndReplicas()
                : CurrentMembers.listAddresses(connection, member, authorityDirectory);
        CertificateRotation.writeSteps(member.getClusterId(), addresses, authorityDirectory, outputDirectory);
        addresses.forEach(
                address -> printLine("Issued a key for site %d at %s".formatted(address.id(), address.host())));
        printLine("""
      Wrote %s. Give clients step-1/site-*/ca.crt, which trusts both authorities.
      For step 1, 2 and 3: at one site at a time, copy step-K/site-N/* into its tls directory. It reloads them by itself.
      Finish a step at all sites before the next. Keep the directory authority, and delete the rest afterwards.""".formatted(outputDirectory));
    }

    /** The cluster goes first: it checks the address, and repeating an addition has no effect. */
    private void putSite(String function, ConnectionOptions connection, NewSiteOptions site)
            throws IOException, SQLException {
        SiteAddress address = SiteAddress.parse(site.siteId, site.address);
        SiteConfiguration member = SiteConfiguration.load(site.memberConfigurationFile);
        printLine(connection.callFunction(function, address.id(), address.format()));
        SiteConfiguration configuration = ClusterInitializer.initializeJoiningSite(
                new ClusterInitializer.Site(address, site.outputDirectory),
                member,
                site.authorityDirectory,
                site.settings);
        site.printSummary(member, configuration, specification.commandLine().getOut());
    }

    private void printLine(String line) {
        specification.commandLine().getOut().println(line);
    }
}
