package dev.ordo.release;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.ordo.sql.error.SqlException;
import dev.ordo.statemachine.message.Message;
import dev.ordo.statemachine.message.SlotAction;
import dev.ordo.testkit.TestClient;
import dev.ordo.testkit.VirtualCluster;
import dev.ordo.transaction.client.ReadConsistency;
import dev.ordo.transaction.client.TransactionOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * Writes a log for {@link FrozenReplayTest} from each SQL script. The arguments are the output directory and the scripts.
 *
 * <p>A line that is not indented starts a statement. Each query and each modification is made to conflict, so that the
 * log has its replay. A statement after {@code first>} runs in an open transaction, and one after {@code second>} commits
 * beside it. One after {@code racing>} is ordered just before the commit of the open transaction. {@code request>} gives that
 * transaction a request id. A query after {@code limit>} has {@code %d} for a size, and is replayed at the sizes around
 * the largest that replay permits. A slot captures all changes.
 */
final class FrozenScriptRecorder {
    private static final Pattern QUERY =
            Pattern.compile("(?is)(select|values|with(?!.*\\b(insert|update|delete)\\b))\\b.*");
    private static final Pattern MODIFICATION = Pattern.compile("(?is)(insert|update|delete|with|call)\\b.*");

    private final VirtualCluster cluster;
    private final TestClient otherClient;
    private TestClient client;

    FrozenScriptRecorder(VirtualCluster cluster) {
        this.cluster = cluster;
        this.client = cluster.connect(1, "recorder");
        this.otherClient = cluster.connect(1);
    }

    public static void main(String[] arguments) throws Exception {
        for (int i = 1; i < arguments.length; i++) {
            Path script = Path.of(arguments[i]);
            String logName = script.getFileName().toString().replace(".sql", ".log.gz");
            VirtualCluster cluster = new VirtualCluster(1);
            new FrozenScriptRecorder(cluster).recordScript(Files.readString(script));
            FrozenLogRecorder.writeLog(cluster, Path.of(arguments[0], logName));
        }
    }

    void recordScript(String script) throws Exception {
        otherClient.run("CREATE TABLE public.probe (id int PRIMARY KEY, is_replay bool, result text)");
        otherClient.run("INSERT INTO public.probe VALUES (1, false)");
        otherClient.run("CREATE PUBLICATION everything FOR ALL TABLES WITH (publish = 'insert, truncate')");
        cluster.apply(new Message.ChangeSlot(SlotAction.CREATE, "slot", 1, 0));
        for (String statement : Splitter.onPattern("\n(?=\\S)")
                .trimResults(CharMatcher.anyOf("; \n"))
                .split(script)) {
            recordStatement(statement);
        }
    }

    private void recordStatement(String statement) throws Exception {
        if (statement.equals("first> COMMIT")) {
            commitOpenTransaction();
        } else if (statement.startsWith("racing>")) {
            otherClient.executeHeld(statement.substring("racing>".length()));
            var _ = otherClient.startCommit();
            commitOpenTransaction();
        } else if (statement.startsWith("request>")) {
            client.options = new TransactionOptions(
                    ReadConsistency.SESSION, 0, statement.substring("request> ".length()), false);
        } else if (statement.startsWith("limit>")) {
            searchLargestSize(statement.substring("limit>".length()));
        } else if (statement.startsWith("first>")) {
            client.runOnWorker(() -> client.execute(statement.substring("first>".length())));
        } else if (statement.startsWith("second>")) {
            otherClient.run(statement.substring("second>".length()));
        } else if (QUERY.matcher(statement).matches()) {
            tryReplayQuery(statement);
        } else if (!MODIFICATION.matcher(statement).matches() || !tryReplay(statement)) {
            tryRun(() -> otherClient.run(statement));
        }
    }

    private void commitOpenTransaction() throws Exception {
        tryRun(client::commit);
        client = cluster.connect(1, "recorder");
    }

    private void searchLargestSize(String queryFormat) throws Exception {
        int replayedSize = 0;
        int refusedSize = 1 << 14;
        while (refusedSize - replayedSize > 1) {
            int size = (replayedSize + refusedSize) / 2;
            if (tryReplayQuery(queryFormat.formatted(size))) {
                replayedSize = size;
            } else {
                refusedSize = size;
            }
        }
    }

    private boolean tryReplayQuery(String query) throws Exception {
        return tryReplay(
                "FOR probe_row IN %s LOOP probe_text := concat(probe_text, probe_row); END LOOP".formatted(query));
    }

    /** Returns whether command has committed in a replay. If its first execution fails, only the replay runs it. */
    private boolean tryReplay(String command) throws Exception {
        if (!tryExecute("is_replay IS NOT NULL", command) && !tryExecute("is_replay", command)) {
            return false;
        }
        otherClient.run("UPDATE public.probe SET is_replay = true");
        boolean isCommitted = tryRun(client::commit);
        otherClient.run("UPDATE public.probe SET is_replay = false");
        return isCommitted;
    }

    private boolean tryExecute(String condition, String command) throws Exception {
        boolean isExecuted = tryRun(() -> client.executeHeld("""
                DO $probe$ DECLARE probe_row record; probe_text text; BEGIN
                IF (SELECT %s FROM public.probe) THEN %s; END IF;
                UPDATE public.probe SET result = probe_text; END $probe$""".formatted(condition, command)));
        if (!isExecuted) {
            client.rollback();
        }
        return isExecuted;
    }

    /** Runs action on a worker, because a statement may wait for a reservation of sequence values. */
    private boolean tryRun(Runnable action) throws Exception {
        return client.runOnWorker(() -> {
            try {
                action.run();
                return true;
            } catch (SqlException e) {
                System.err.println(e.code() + " " + e.getMessage());
                return false;
            }
        });
    }
}
