/*
 * Elections of five sites in which a vote stays outstanding while its voter loses its disk and rejoins. Three sites cannot
 * reach that state, because the candidate is then part of every majority that readmits the voter.
 *
 * A view's log has at most two entries of its own: its first entry, and the rejoin entry of site 0. A log is represented by
 * its last position. Site 0 loses its disk once. docs/internals/invariant.md has the argument that this model checks.
 *
 * Each BUG_ macro removes one rule of the protocol. The test checks that spin finds a violation for each of them.
 */

#ifndef MAX_VIEW
#define MAX_VIEW 2
#endif

#define SITE_COUNT 5
#define first_position(view) (2 * (view))
#define rejoin_position(view) (2 * (view) + 1)
#define is_majority(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) >= 3)

typedef Site {
    byte view;
    bit has_voted;
    byte position;
    byte grant_set          /* of a candidate: the sites whose votes it holds, whatever has become of their disks */
};

typedef View {
    bit has_sequencer;
    byte inherited_position;
    byte rejoin_ack_set
};

Site sites[SITE_COUNT];
View views[MAX_VIEW + 1];
bit has_lost_disk;
bit is_rejoining;

/* The vote that site 0 has offered to site 1 without a request. The other sites are symmetric to site 1. */
byte offer_view;
byte offer_position;
bit is_offer_after_loss;

hidden byte v, w;

#define self sites[_pid]
#define is_voting (_pid != 0 || !is_rejoining)

/* Every view after the one in which the rejoin entry became stable descends from a log that reaches that entry. */
inline check_invariant() {
    for (v : 1 .. MAX_VIEW) {
        for (w : v + 1 .. MAX_VIEW) {
            assert(!is_majority(views[v].rejoin_ack_set) || !views[w].has_sequencer
                   || views[w].inherited_position >= rejoin_position(v))
        }
    };
    skip
}

inline observe_view(seen_view) {
    if
    :: seen_view > self.view -> self.view = seen_view; self.has_voted = 0; self.grant_set = 0
    :: else -> skip
    fi
}

#define can_vote_for(id) \
    (is_voting && sites[id].grant_set != 0 && sites[id].position >= self.position \
     && (sites[id].view > self.view || (sites[id].view == self.view && !self.has_voted)))

inline vote_for(id) {
    observe_view(sites[id].view);
    self.has_voted = 1;
    sites[id].grant_set = sites[id].grant_set | 1 << _pid
}

inline offer_vote() {
    observe_view(self.view + 1);
    self.has_voted = 1;
    offer_view = self.view;
    offer_position = self.position;
    is_offer_after_loss = has_lost_disk
}

#ifdef BUG_COUNT_OFFER_OF_OLD_INCARNATION
#define knows_offering_incarnation 1
#else
#define knows_offering_incarnation \
    (is_offer_after_loss == (self.position % 2 || views[self.position / 2].inherited_position % 2))
#endif

#define can_count_offer \
    (self.grant_set != 0 && self.view == offer_view && self.position >= offer_position && knows_offering_incarnation)

inline win() {
    assert(!views[self.view].has_sequencer);
    views[self.view].has_sequencer = 1;
    views[self.view].inherited_position = self.position;
    self.grant_set = 0;
    check_invariant()
}

#define can_append(source_view, new_position) \
    (is_voting && views[source_view].has_sequencer && self.position < new_position)

inline append(source_view, new_position) {
    observe_view(source_view);
    self.position = new_position;
    self.grant_set = 0;
    if
    :: new_position == rejoin_position(self.view) ->
        views[source_view].rejoin_ack_set = views[source_view].rejoin_ack_set | 1 << _pid
    :: else -> skip
    fi;
    check_invariant()
}

#if defined(BUG_REJOIN_ON_REPORTED_VIEWS)
#define is_at_most(id, limit) ((sites[id].view <= limit) << id)
#define is_readmitted(in_view) \
    is_majority(is_at_most(1, in_view) | is_at_most(2, in_view) | is_at_most(3, in_view) | is_at_most(4, in_view))
#define readmitted_position(in_view) first_position(in_view)
#elif defined(BUG_COUNT_OWN_ACK)
#define is_readmitted(in_view) is_majority(views[in_view].rejoin_ack_set | 1)
#define readmitted_position(in_view) rejoin_position(in_view)
#else
#define is_readmitted(in_view) is_majority(views[in_view].rejoin_ack_set)
#define readmitted_position(in_view) rejoin_position(in_view)
#endif

#define VOTE_STEP(id) :: d_step { can_vote_for(id) -> vote_for(id) }

#define STEPS_IN_VIEW(n) \
    :: d_step { can_append(n, first_position(n)) -> append(n, first_position(n)) } \
    :: d_step { has_lost_disk && can_append(n, rejoin_position(n)) -> append(n, rejoin_position(n)) } \
    :: d_step { !is_voting && views[n].has_sequencer && is_readmitted(n) -> \
                append(n, readmitted_position(n)); self.has_voted = 1; is_rejoining = 0 }

active [SITE_COUNT] proctype site() {
end:
    do
    :: d_step { is_voting && self.view < MAX_VIEW -> self.view++; self.has_voted = 1; self.grant_set = 1 << _pid }
    VOTE_STEP(0)
    VOTE_STEP(1)
    VOTE_STEP(2)
    VOTE_STEP(3)
    VOTE_STEP(4)
    :: d_step { _pid == 0 && is_voting && self.view < MAX_VIEW -> offer_vote() }
    :: d_step { _pid == 1 && can_count_offer -> self.grant_set = self.grant_set | 1 }
    :: d_step { is_majority(self.grant_set) -> win() }
    STEPS_IN_VIEW(1)
    STEPS_IN_VIEW(2)
#if MAX_VIEW >= 3
    STEPS_IN_VIEW(3)
#endif
    :: d_step { _pid == 0 && !has_lost_disk ->
                has_lost_disk = 1; is_rejoining = 1; self.view = 0; self.has_voted = 0; self.position = 0; self.grant_set = 0 }
    od
}
