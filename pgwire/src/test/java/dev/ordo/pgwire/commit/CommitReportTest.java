package dev.ordo.pgwire.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.ordo.pgwire.testkit.ServerFixture;
import dev.ordo.pgwire.testkit.WireClient;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A connection that ends between a commit and ReadyForQuery gets no error that means "aborted". */
class CommitReportTest extends ServerFixture {
    @BeforeEach
    void commitWithoutSync() throws IOException {
        client.pipeline("BEGIN")
                .pipeline("UPDATE seats SET sold = 1")
                .pipeline("COMMIT")
                .send();
        await().until(() -> otherClient.queryRows("SELECT sold FROM seats").contains("1"));
    }

    @Test
    void terminationReportsAnUnknownOutcome() throws IOException {
        otherClient.queryRows("SELECT pg_terminate_backend(" + client.processId + ")");
        assertThat(client.readUntil(WireClient.END_OF_STREAM))
                .endsWith("C:COMMIT", "E:40003", WireClient.END_OF_STREAM);
        assertThat(client.lastReport.get('D')).contains("57P01");
        String requestId = client.lastReport.get('D').replaceFirst("(?s).*request_id=", "");
        assertThat(otherClient.queryRows("SELECT ordo_resolve_request('" + requestId + "')"))
                .containsExactly("committed");
    }

    @Test
    void invalidMessageReportsAnUnknownOutcome() throws IOException {
        assertThat(client.add('?').readUntil(WireClient.END_OF_STREAM))
                .endsWith("C:COMMIT", "E:40003", WireClient.END_OF_STREAM);
    }

    @Test
    void errorOfALaterStatementFollowsTheCommitsResponse() throws IOException {
        assertThat(client.pipeline("UPDATE seats SET sold = 2").add('?').readUntil(WireClient.END_OF_STREAM))
                .endsWith("C:COMMIT", "E:08P01", WireClient.END_OF_STREAM);
    }
}
