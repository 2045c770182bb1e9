package dev.ordo.cli.site;

import dev.ordo.server.config.ClusterInitializer;
import dev.ordo.server.config.ConfigurationException;
import dev.ordo.server.config.SiteAddress;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The options of every command that creates a cluster's files. */
@SuppressWarnings("NullAway.Init") // picocli sets the options.
public final class NewClusterOptions {
    private static final String DEFAULT_PORTS = "5432,7432,8432";

    @Option(
            names = "--sites",
            required = true,
            paramLabel = "FILE",
            description = "A line for each site: name,host or name,host,client_port,peer_port,admin_port. The ports"
                    + " default to " + DEFAULT_PORTS
                    + ". A line may end in ,region or ,region,standby. The ids count from 1.")
    private Path sitesFile;

    @Option(
            names = "--output-dir",
            required = true,
            paramLabel = "DIR",
            description = "A new or empty directory, which receives site-1, site-2 and so on.")
    private Path outputDirectory;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every site's ordo.conf.")
    private Map<String, String> settings = new LinkedHashMap<>();

    /** Reads the sites file, and checks that the output directory is empty. */
    public List<ClusterInitializer.Site> readSites() throws IOException {
        if (Files.exists(outputDirectory)) {
            try (Stream<Path> files = Files.list(outputDirectory)) {
                if (files.findAny().isPresent()) {
                    throw new ConfigurationException("--output-dir %s is not empty".formatted(outputDirectory));
                }
            }
        }
        String content = new String(Files.readAllBytes(sitesFile), StandardCharsets.UTF_8);
        List<ClusterInitializer.Site> sites = new ArrayList<>();
        for (String rawLine : content.replaceFirst("^\uFEFF", "").lines().toList()) {
            String line =
                    rawLine.replace("\"", "").replaceFirst("[,\\s]*(#.*)?$", "").strip();
            if (line.isEmpty() || line.toLowerCase(Locale.ROOT).matches("name\\s*,\\s*host(\\s*,.*)?")) {
                continue;
            }
            int id = sites.size() + 1;
            SiteAddress address = SiteAddress.parse(
                    id, line.replaceFirst("^([^,]*,[^,]*)(?=$|,\\s*[^\\d\\s])", "$1," + DEFAULT_PORTS));
            sites.add(new ClusterInitializer.Site(address, outputDirectory.resolve("site-" + id)));
        }
        return sites;
    }

    public Path getOutputDirectory() {
        return outputDirectory;
    }

    public Path getAuthorityDirectory() {
        return outputDirectory.resolve("authority");
    }

    public Map<String, String> getSettings() {
        return settings;
    }

    /** Tells the operator what to do with the created files. */
    public void printNextSteps(List<ClusterInitializer.Site> sites, PrintWriter output) {
        output.println("Move each directory to its host, and run 'ordo server --config DIRECTORY/ordo.conf' there:");
        for (ClusterInitializer.Site site : sites) {
            output.printf(
                    "  %s -> %s (%s)%n",
                    site.directory(), site.address().host(), site.address().name());
        }
        output.printf("Keep %s in a safe place: it is needed to add a site.%n", getAuthorityDirectory());
    }
}
