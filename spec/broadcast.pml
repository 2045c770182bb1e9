/*
 * The safety of Ordo's total order broadcast, for spin. docs/internals/invariant.md explains the abstraction.
 *
 * Three sites, views 1..MAX_VIEW, logs of at most MAX_LENGTH entries, any number of crashes, at most
 * MAX_DISK_LOSSES lost disks, and at most MAX_OFFERS votes that no request preceded.
 *
 * An entry is identified by its view and its seqno. A site's log is always a prefix of the log of the sequencer that
 * created its last entry, so it is stored as that view and a length. Sequencers' logs and acks are never erased: any
 * message may arrive at any later time, any number of times, or never.
 *
 * The variables of a site are those on its disk, because a site votes and acks only after a sync. A crash thus changes
 * nothing, unless it tears a write; a crashed or cut-off site is one that takes no step.
 *
 * Each BUG_ macro removes one rule of the protocol. The test checks that spin finds a violation for each of them.
 */

#ifndef MAX_VIEW
#define MAX_VIEW 3
#endif
#ifndef MAX_LENGTH
#define MAX_LENGTH 3
#endif
#ifndef MAX_DISK_LOSSES
#define MAX_DISK_LOSSES 1
#endif

#ifndef MAX_OFFERS
#define MAX_OFFERS 0
#endif

#define SITE_COUNT 3

/* The log of a view's sequencer. It includes entries that the sequencer has sent but not synced. */
typedef SequencerLog {
    byte length;
    byte stable_seqno;                  /* the highest seqno that a majority has acked in this view */
    byte entry_view[MAX_LENGTH + 1]     /* by seqno; 0 beyond the length */
};

typedef Site {
    byte view;
    bit has_voted;
    bit is_rejoining;
    bit owns_offer;
    byte last_view;                     /* the durable log */
    byte length;
    byte acked_seqno[MAX_VIEW + 1];     /* by view: the highest ack of any incarnation; 0 once that is stable */
    byte old_length[MAX_VIEW + 1]       /* by view, while rejoining: the entries that existed when the disk was lost */
};

SequencerLog logs[MAX_VIEW + 1];
Site sites[SITE_COUNT];
byte disk_loss_count;

/* The latest offered vote, with the voter's log at that time. The view is 0 if there is none. */
byte offer_count, offer_view, offer_last_view, offer_length;

hidden byte v, w, n, other, seqno;
hidden int first_key, second_key;

#define self sites[_pid]
#define own_entry_view(index) ((index) <= self.length -> logs[self.last_view].entry_view[index] : 0)

/*
 * The invariant: if a majority has acked (v, n), the log of every later view starts with the first n entries of view
 * v's log. Sites deliver only such prefixes, so all delivered sequences are prefixes of one order.
 */
inline check_invariant() {
    for (v : 1 .. MAX_VIEW) {
        for (w : v + 1 .. MAX_VIEW) {
            for (n : 1 .. logs[v].stable_seqno) {
                assert(logs[w].length == 0 || logs[w].entry_view[n] == logs[v].entry_view[n])
            }
        }
    };
    skip
}

inline mark_stable(ack_view, acked) {
    logs[ack_view].stable_seqno = (acked > logs[ack_view].stable_seqno -> acked : logs[ack_view].stable_seqno)
}

/* With three sites, an ack and any other site's are a majority. */
inline record_ack(ack_view) {
    self.acked_seqno[ack_view] = (self.length > self.acked_seqno[ack_view] -> self.length : self.acked_seqno[ack_view]);
    for (other : 0 .. SITE_COUNT - 1) {
#if defined(BUG_MINORITY_IS_STABLE)
        n = self.length;
#elif defined(BUG_ADD_ACKS_OF_DIFFERENT_VIEWS)
        n = (other == _pid -> 0 : sites[other].acked_seqno[ack_view - 1]);
#else
        n = (other == _pid -> 0 : sites[other].acked_seqno[ack_view]);
#endif
        n = (n < self.length -> n : self.length);
        mark_stable(ack_view, n)
    };
    for (other : 0 .. SITE_COUNT - 1) {
        n = sites[other].acked_seqno[ack_view];
        sites[other].acked_seqno[ack_view] = (n > logs[ack_view].stable_seqno -> n : 0)
    };
    check_invariant()
}

/* Acks the durable log, if its last entry is of the highest view that the site has seen. */
inline send_ack() {
    if
#if defined(BUG_ACK_AFTER_VOTING)
    :: self.length > 0 -> record_ack(self.last_view)
#elif defined(BUG_ACK_ENTRY_OF_OLDER_VIEW)
    :: self.length > 0 && logs[self.view].entry_view[self.length] == self.last_view ->
        record_ack(self.view)
#else
    :: self.length > 0 && self.last_view == self.view -> record_ack(self.view)
#endif
    :: else -> skip
    fi
}

/* A site learns of a view only when it acts in it. Learning earlier would only prevent steps. */
inline observe_view(id, seen_view) {
    sites[id].has_voted = sites[id].has_voted && seen_view <= sites[id].view;
    sites[id].view = (seen_view > sites[id].view -> seen_view : sites[id].view)
}

#define has_vote_left(id, new_view) (sites[id].view < new_view || (sites[id].view == new_view && !sites[id].has_voted))

#ifdef BUG_VOTE_WHILE_REJOINING
#define can_vote(id, new_view) has_vote_left(id, new_view)
#else
#define can_vote(id, new_view) (has_vote_left(id, new_view) && !sites[id].is_rejoining)
#endif

#ifdef BUG_VOTE_FOR_OLDER_LOG
#define is_up_to_date_for(id) 1
#else
#define is_up_to_date_for(id) \
    (self.last_view > sites[id].last_view || (self.last_view == sites[id].last_view && self.length >= sites[id].length))
#endif

#define can_win(new_view, id) \
    (can_vote(_pid, new_view) && can_vote(id, new_view) && is_up_to_date_for(id) && self.length < MAX_LENGTH)

inline start_view(new_view) {
    observe_view(_pid, new_view);
    assert(logs[self.view].length == 0);        /* one sequencer per view */
    self.has_voted = 1;
    for (n : 1 .. self.length) {
        logs[self.view].entry_view[n] = own_entry_view(n)
    };
    logs[self.view].length = self.length + 1;
    logs[self.view].entry_view[self.length + 1] = self.view;
    check_invariant()
}

/*
 * The site wins with its own vote and one more, and creates the view's first entry. One step suffices: a candidate's
 * log does not change, and a vote that is lost, like the pre-vote, only prevents elections.
 */
inline win(new_view, voter_id) {
    other = voter_id;
    observe_view(other, new_view);
    sites[other].has_voted = 1;
    start_view(new_view)
}

inline discard_offer() {
    offer_view = 0;
    offer_last_view = 0;
    offer_length = 0;
    for (other : 0 .. SITE_COUNT - 1) {
        sites[other].owns_offer = 0
    };
    skip
}

/* The candidate's log may change between the offer and its use. Any other site may be that candidate. */
inline offer_vote(new_view) {
    discard_offer();
    observe_view(_pid, new_view);
    self.has_voted = 1;
    self.owns_offer = 1;
    offer_count++;
    offer_view = new_view;
    offer_last_view = self.last_view;
    offer_length = self.length
}

#ifdef BUG_COUNT_OFFER_OF_LATER_LOG
#define reaches_offer 1
#else
#define reaches_offer (self.last_view > offer_last_view || (self.last_view == offer_last_view && self.length >= offer_length))
#endif

#ifdef BUG_COUNT_OFFER_OF_OLD_INCARNATION
#define supersedes_offer(id) 0
#else
#define supersedes_offer(id) \
    (sites[id].owns_offer && sites[id].is_rejoining && self.length > sites[id].old_length[self.last_view])
#endif

#define can_win_with_offer \
    (offer_view != 0 && !self.owns_offer && can_vote(_pid, offer_view) && reaches_offer && self.length < MAX_LENGTH \
     && !supersedes_offer(0) && !supersedes_offer(1) && !supersedes_offer(2))

#ifdef BUG_REPAIR_FROM_OLDER_LOG
#define is_acceptable_source(source_view) 1
#else
#define is_acceptable_source(source_view) (source_view >= self.last_view)
#endif

/* A site takes entries from the sequencer, or from any peer whose log ends in source_view. */
#define can_append_from(source_view) \
    (!self.is_rejoining && is_acceptable_source(source_view) && logs[source_view].length > 0)

/*
 * Makes the next entry of that log durable, or crashes after it has removed the conflicting entries. An entry is created
 * when the first site syncs it: the sequencer may have sent it at any earlier time, without syncing it itself.
 */
inline append_from(source_view, is_torn) {
    observe_view(_pid, source_view);
    seqno = 1;
    do
    :: seqno <= logs[source_view].length && own_entry_view(seqno) == logs[source_view].entry_view[seqno] -> seqno++
    :: else -> break
    od;
    if
    :: seqno > logs[source_view].length && seqno <= MAX_LENGTH && !is_torn ->
        logs[source_view].length = seqno;
        logs[source_view].entry_view[seqno] = source_view
    :: else -> skip
    fi;
    if
    :: seqno <= logs[source_view].length ->
        self.length = seqno - is_torn;
        self.last_view = logs[source_view].entry_view[self.length]
    :: else -> skip
    fi;
    send_ack()
}

#ifdef BUG_REJOIN_BEFORE_STABLE
#define confirmed_seqno(stable_view) logs[stable_view].length
#else
#define confirmed_seqno(stable_view) logs[stable_view].stable_seqno
#endif

#ifdef BUG_REJOIN_ON_OLD_ENTRY
#define is_fresh(stable_view, index) 1
#else
#define is_fresh(stable_view, index) (index > self.old_length[logs[stable_view].entry_view[index]])
#endif

/*
 * The first entry that was created after the loss stands for the site's rejoin entry. The site votes again once that
 * entry is stable, and it holds the log up to there. Nobody can see what it does before, so this is one step.
 */
inline try_rejoin(stable_view) {
    seqno = 1;
    do
    :: seqno <= confirmed_seqno(stable_view) && !is_fresh(stable_view, seqno) -> seqno++
    :: else -> break
    od;
    if
    :: seqno <= confirmed_seqno(stable_view) ->
        self.view = stable_view;
        self.has_voted = 1;
        self.is_rejoining = 0;
#ifndef BUG_COUNT_OFFER_OF_OLD_INCARNATION
        if      /* Both other sites hold the rejoin entry. */
        :: self.owns_offer -> discard_offer()
        :: else -> skip
        fi;
#endif
        self.length = seqno;
        self.last_view = logs[stable_view].entry_view[seqno];
        for (v : 1 .. MAX_VIEW) {
            self.old_length[v] = 0
        };
        send_ack()
    :: else -> skip
    fi
}

/* A rejoining site's disk has no effect, so this step also covers an old or damaged disk. */
inline lose_disk() {
    disk_loss_count++;
    self.view = 0;
    self.has_voted = 0;
    self.is_rejoining = 1;
    self.last_view = 0;
    self.length = 0;
    for (v : 1 .. MAX_VIEW) {
        self.old_length[v] = logs[v].length
    };
    skip
}

#define swap(left, right) n = left; left = right; right = n

inline compute_sort_key(id, key) {
    key = ((sites[id].is_rejoining * 2 + sites[id].has_voted) * 8 + sites[id].view) * 8 + sites[id].last_view;
    key = key * 8 + sites[id].length;
    for (v : 1 .. MAX_VIEW) {
        key = key * 8 + sites[id].acked_seqno[v]
    };
    skip
}

inline sort_pair(first, second) {
    compute_sort_key(first, first_key);
    compute_sort_key(second, second_key);
    if
    :: first_key > second_key ->
        swap(sites[first].view, sites[second].view);
        swap(sites[first].has_voted, sites[second].has_voted);
        swap(sites[first].is_rejoining, sites[second].is_rejoining);
        swap(sites[first].owns_offer, sites[second].owns_offer);
        swap(sites[first].last_view, sites[second].last_view);
        swap(sites[first].length, sites[second].length);
        for (v : 1 .. MAX_VIEW) {
            swap(sites[first].acked_seqno[v], sites[second].acked_seqno[v]);
            swap(sites[first].old_length[v], sites[second].old_length[v])
        };
        skip
    :: else -> skip
    fi
}

/* The sites are interchangeable, so states that differ only in their order are explored once. */
inline sort_sites() {
    sort_pair(0, 1);
    sort_pair(1, 2);
    sort_pair(0, 1)
}

#define next_id ((_pid + 1) % SITE_COUNT)
#define previous_id ((_pid + 2) % SITE_COUNT)

#define STEP(guard, action) d_step { guard -> action; sort_sites() }

#define STEPS_IN_VIEW(step_view) \
    :: STEP(can_win(step_view, next_id), win(step_view, next_id)) \
    :: STEP(can_win(step_view, previous_id), win(step_view, previous_id)) \
    :: STEP(offer_count < MAX_OFFERS && can_vote(_pid, step_view), offer_vote(step_view)) \
    :: STEP(can_append_from(step_view), append_from(step_view, 0)) \
    :: STEP(can_append_from(step_view) && step_view != self.last_view, append_from(step_view, 1)) \
    :: STEP(self.is_rejoining && logs[step_view].length > 0, try_rejoin(step_view))

active [SITE_COUNT] proctype site() {
end:
    do
    STEPS_IN_VIEW(1)
    STEPS_IN_VIEW(2)
#if MAX_VIEW >= 3
    STEPS_IN_VIEW(3)
#endif
#if MAX_VIEW >= 4
    STEPS_IN_VIEW(4)
#endif
#ifdef BUG_ACK_BEFORE_SYNC
    :: STEP(self.length > 0, self.length--; self.last_view = logs[self.last_view].entry_view[self.length])
#endif
#ifdef BUG_VOTE_BEFORE_SYNC
    :: STEP(self.has_voted, self.has_voted = 0)
#endif
    :: STEP(can_win_with_offer, start_view(offer_view); discard_offer())
    :: STEP(disk_loss_count < MAX_DISK_LOSSES, lose_disk())
    od
}
