package dev.ordo.recovery;

import dev.ordo.log.StateFile;
import dev.ordo.server.config.ConfigurationException;
import dev.ordo.server.config.SiteConfiguration;
import dev.ordo.sql.auth.ScramVerifier;
import dev.ordo.sql.error.SqlException;
import dev.ordo.sql.parser.Identifiers;
import dev.ordo.storage.ReadMode;
import dev.ordo.transaction.Connection;
import dev.ordo.transaction.Engine;
import dev.ordo.transaction.SystemClient;
import dev.ordo.transaction.Transaction;
import dev.ordo.transaction.TransactionOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes a password without a login. Whoever can write to a site's data directory leaves a request there, and the site
 * commits it as an ordinary transaction once it is current.
 */
public final class PasswordReset {
    private static final Logger LOG = LoggerFactory.getLogger(PasswordReset.class);

    private PasswordReset() {}

    /** Leaves the request, which holds the password's verifier. The site may be running or stopped. */
    public static void writeRequest(SiteConfiguration configuration, String userName, String password)
            throws IOException {
        if (password.isEmpty()) {
            throw new ConfigurationException("the password must not be empty");
        }
        Path file = getRequestFile(configuration);
        StateFile.writePortable(
                file, (ScramVerifier.create(password).format() + " " + userName).getBytes(StandardCharsets.UTF_8));
        Files.setOwner(file, Files.getOwner(configuration.getDataDirectory()));
    }

    /** Commits the request and deletes it. After a failure, the request stays for the next call. */
    static void applyPendingRequest(SiteConfiguration configuration, Engine engine) throws InterruptedException {
        Path file = getRequestFile(configuration);
        if (!engine.isCurrent() || !Files.exists(file)) {
            return;
        }
        try {
            String[] fields = new String(StateFile.read(file).bytes(), StandardCharsets.UTF_8).split(" ", 2);
            if (engine.getCatalog().findRole(fields[1]) == null) {
                LOG.error("Cannot reset the password: user {} does not exist", Identifiers.quote(fields[1]));
            } else {
                commitVerifier(engine, fields[1], fields[0]);
                LOG.warn("The password of user {} was reset through file={}", Identifiers.quote(fields[1]), file);
            }
            Files.delete(file);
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
                        transaction.prepare(sql, List.of(), ReadMode.BLOCKING), new Object[0], ReadMode.BLOCKING);
                transaction.commit(ReadMode.BLOCKING).get();
            } finally {
                transaction.rollback();
            }
        }
    }

    private static Path getRequestFile(SiteConfiguration configuration) {
        return configuration.getDataDirectory().resolve("password-reset");
    }
}
