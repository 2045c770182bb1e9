package dev.ordo.simulation;

import static dev.ordo.simulation.EventLoop.SECOND;
import static dev.ordo.sql.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ordo.broadcast.entry.View;
import dev.ordo.broadcast.message.Channel;
import dev.ordo.broadcast.message.Message;
import dev.ordo.broadcast.message.MessageCodec;
import dev.ordo.broadcast.wire.WireWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A modified program with the key of site 3 claims to be the sequencer. */
class RemovedSiteTest {
    private final Scenario scenario = Scenario.start(3);
    private final SiteProcess member = scenario.cluster.findProcess(2);

    @Test
    void ignoresRemovedSiteThatClaimsToBeTheSequencer() {
        removeSite3();

        member.broadcast.handleFrame(3, createOrderFrame());

        assertThat(member.broadcast.getStatus().sequencerSiteId()).isEqualTo(1);
    }

    @Test
    void ignoresRemovedSiteBehindARelay() {
        removeSite3();

        member.broadcast.handleFrame(1, encode(new Message.Relayed(3, 2, Channel.CONTROL, createOrderFrame())));

        assertThat(member.broadcast.getStatus().sequencerSiteId()).isEqualTo(1);
    }

    @Test
    void ignoresRemovedSiteAsARelay() {
        removeSite3();

        member.broadcast.handleFrame(3, encode(new Message.Relayed(7, 2, Channel.CONTROL, createOrderFrame())));

        assertThat(member.broadcast.getStatus().sequencerSiteId()).isEqualTo(1);
    }

    /** The protocol tolerates crashes, and no member that lies. */
    @Test
    void ignoresMemberThatClaimsToBeTheSequencerWithoutVotes() {
        member.broadcast.handleFrame(3, createOrderFrame());

        assertStillFails(
                "sequencerSiteId",
                () -> assertThat(member.broadcast.getStatus().sequencerSiteId())
                        .as("sequencerSiteId")
                        .isNotEqualTo(3));
    }

    private void removeSite3() {
        member.execute(() -> member.broadcast.proposeConfiguration(
                member.getStatus().configuration().removeSite(3)));
        scenario.loop.runFor(5 * SECOND);
        assertThat(member.getStatus().configuration().findSite(3)).isEmpty();
    }

    private byte[] createOrderFrame() {
        long view = member.getStatus().view();
        View start = new View(view, 3, List.of(), View.Reason.STARTUP);
        return encode(new Message.Order(
                view + 1, member.getStatus().lastSeqno() + 1, 0, List.of(new Message.InlineBody(start))));
    }

    private static byte[] encode(Message message) {
        return MessageCodec.encode(message, new WireWriter(256));
    }
}
