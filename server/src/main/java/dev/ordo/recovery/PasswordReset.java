package dev.ordo.recovery;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.ordo.engine.Engine;
import dev.ordo.log.CorruptionException;
import dev.ordo.log.StateFile;
import dev.ordo.recovery.files.StoreDirectories;
import dev.ordo.server.config.ConfigurationException;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.sql.auth.ScramVerifier;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.storage.BlockingMode;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.client.SystemClient;
import dev.ordo.transaction.client.TransactionOptions;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes a password without a login. Whoever can write to a site's data directory leaves a request there, and the site
 * commits it as an ordinary transaction once it is current.
 */
public final class PasswordReset {
    private static final Logger LOG = LoggerFactory.getLogger(PasswordReset.class);
    private static final String CLAIMED_SUFFIX = ".claimed";
    private static final Pattern FILE_NAME = Pattern.compile("password-reset(_\\p{XDigit}+)?(\\.claimed)?");
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private PasswordReset() {}

    /** Leaves the request, which holds the password's verifier. The site may be running or stopped. */
    public static void writeRequest(SiteConfiguration configuration, String userName, String password)
            throws IOException {
        if (password.isEmpty()) {
            throw new ConfigurationException("the password must not be empty");
        }
        Path file = configuration
                .getDataDirectory()
                .resolve("password-reset_" + Hashing.sha256().hashString(userName, StandardCharsets.UTF_8));
        Path sharedFile = file.resolveSibling("password-reset");
        for (Path olderFile : List.of(sharedFile, getClaimedFile(sharedFile), getClaimedFile(file))) {
            try {
                if (readFields(olderFile)[1].equals(userName)) {
                    Files.deleteIfExists(olderFile);
                }
            } catch (CorruptionException _) {
                // The file does not exist, or holds no request.
            }
        }
        StateFile.writePortable(
                file, (ScramVerifier.create(password).format() + " " + userName).getBytes(StandardCharsets.UTF_8));
        Files.setOwner(file, Files.getOwner(configuration.getDataDirectory()));
        try {
            Files.createLink(sharedFile, file); // A running site of an earlier release reads only that name.
        } catch (FileSystemException _) {
            return; // Another user's request is pending, or the site has claimed this one.
        }
        Files.deleteIfExists(file);
        StateFile.syncPath(configuration.getDataDirectory());
    }

    /** Returns the verifier and the user name of the request in file. */
    private static String[] readFields(Path file) throws IOException {
        return new String(StateFile.read(file).bytes(), StandardCharsets.UTF_8).split(" ", 2);
    }

    private static Path getClaimedFile(Path requestFile) {
        return requestFile.resolveSibling(requestFile.getFileName() + CLAIMED_SUFFIX);
    }

    /** Calls {@link #applyPendingRequest} on a new thread, until the result is closed. */
    public static Closeable startPolling(SiteConfiguration configuration, Engine engine, ThreadFactory threadFactory) {
        Thread thread = threadFactory.newThread(() -> {
            try {
                while (true) {
                    Thread.sleep(POLL_INTERVAL);
                    applyPendingRequest(configuration, engine);
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
        thread.start();
        return () -> {
            thread.interrupt();
            Uninterruptibles.joinUninterruptibly(thread);
        };
    }

    /** Commits each user's request and deletes it. After a failure, the request stays for the next call. */
    static void applyPendingRequest(SiteConfiguration configuration, Engine engine) throws InterruptedException {
        if (!engine.isCurrent()) {
            return;
        }
        String[] names = configuration
                .getDataDirectory()
                .toFile()
                .list((_, name) -> FILE_NAME.matcher(name).matches());
        for (String name : ImmutableSortedSet.copyOf(Objects.requireNonNullElse(names, new String[0]))) {
            applyRequest(
                    configuration, engine, configuration.getDataDirectory().resolve(name.replace(CLAIMED_SUFFIX, "")));
        }
    }

    /** Renames requestFile first, so that a newer request of its user, written meanwhile, is not deleted with it. */
    private static void applyRequest(SiteConfiguration configuration, Engine engine, Path requestFile)
            throws InterruptedException {
        Path file = getClaimedFile(requestFile);
        try {
            if (!Files.exists(file)) {
                if (!Files.exists(requestFile)) {
                    return;
                }
                StoreDirectories.moveDurably(requestFile, file);
            }
            String[] fields = readFields(file);
            if (engine.getCatalog().findRole(fields[1]) == null) {
                LOG.error("Cannot reset the password: user {} does not exist", Identifiers.quote(fields[1]));
            } else {
                commitVerifier(engine, fields[1], fields[0]);
                LOG.warn("The password of user {} was reset through file={}", Identifiers.quote(fields[1]), file);
            }
            Files.deleteIfExists(file);
            StateFile.syncPath(configuration.getDataDirectory());
        } catch (IOException | ExecutionException | SqlException e) {
            LOG.warn("Cannot apply the password reset in file={}: {}", file, e.getMessage());
        }
    }

    /** Runs as the user, because any role may change its own password. */
    private static void commitVerifier(Engine engine, String userName, String verifier)
            throws InterruptedException, ExecutionException {
        SystemClient client = new SystemClient("password-reset") {
            @Override
            public String getUserName() {
                return userName;
            }

            @Override
            public String getRoleName() {
                return userName;
            }
        };
        String sql =
                "ALTER ROLE %s PASSWORD %s".formatted(Identifiers.quote(userName), Identifiers.quoteLiteral(verifier));
        try (Connection connection = engine.openConnection(client)) {
            Transaction transaction = connection.beginTransaction(TransactionOptions.DEFAULT);
            try {
                transaction.awaitReady().get();
                transaction.execute(
                        transaction.prepare(sql, List.of(), BlockingMode.BLOCKING),
                        new Object[0],
                        BlockingMode.BLOCKING);
                transaction.commit(BlockingMode.BLOCKING).get();
            } finally {
                transaction.rollback();
            }
        }
    }
}
