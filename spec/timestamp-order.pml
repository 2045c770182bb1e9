/*
 * Timestamp order within one view, for spin. broadcast.pml assumes that a view has one log, which only grows. This
 * model checks that assumption when any site may extend the log by merging lanes.
 *
 * There are three lanes. The sequencer writes its own and at most one other. Clocks and offsets are arbitrary.
 * A merging site has any prefix of the view's log, and knows any earlier
 * state of each lane, which covers lost, late and reordered updates, log repair and crashes. The sequencer closes the
 * phase, and then assigns seqnos in any order, while the other sites may still stamp and merge.
 *
 * Each BUG_ macro removes one rule of the protocol.
 */

#ifndef MAX_TIME
#define MAX_TIME 3
#endif
#define LANE_COUNT 3
#define MAX_PAYLOADS 2
#define SEQUENCER 1
#define IS_SEQUENCER_LANE(id) (id == SEQUENCER || id == delegated_lane)

typedef Lane {
    byte bound;
    byte stamp_count;
    byte timestamp[MAX_PAYLOADS]
};

Lane lanes[LANE_COUNT];
byte view_log[LANE_COUNT * MAX_PAYLOADS];   /* the origin of each entry that some site has appended */
byte length;
byte delegated_lane;                        /* a further lane that the sequencer writes, or its own */
bit is_closed;
bit is_assigning;
byte assigned_length;                       /* the length of the sequencer's own log, while it assigns seqnos */

/* The merging site's state. It is 0 between steps. */
byte prefix_length;
byte ordered_count;
byte known_bound;
byte first_lane;
byte first_time;
bit is_first_stamped;
byte next_time;
bit is_stamped;
byte lane;
byte index;

/* Finds the lane whose next payload, or bound, is the earliest after a prefix of the log. */
inline find_first_lane(knows_own_lane) {
    prefix_length = 0;
    do
    :: prefix_length < length -> prefix_length++
    :: break
    od;
    first_time = 255;
    for (lane : 0 .. LANE_COUNT - 1) {
        known_bound = lanes[lane].bound;
        do
        :: known_bound > 0 && !(knows_own_lane && IS_SEQUENCER_LANE(lane)) -> known_bound--
        :: break
        od;
        ordered_count = 0;
        for (index : 1 .. prefix_length) {
            ordered_count = ordered_count + (view_log[index - 1] == lane)
        }
        is_stamped = ordered_count < lanes[lane].stamp_count && lanes[lane].timestamp[ordered_count] <= known_bound;
        next_time = (is_stamped -> lanes[lane].timestamp[ordered_count] : known_bound + 1);
        if
#ifdef BUG_SKIP_SILENT_LANE
        :: !is_stamped
#endif
#ifdef BUG_TIES_IN_ARRIVAL_ORDER
        :: next_time == first_time -> first_lane = lane; is_first_stamped = is_stamped
#endif
        :: next_time < first_time -> first_lane = lane; first_time = next_time; is_first_stamped = is_stamped
        :: next_time >= first_time
        fi
    }
}

inline clear_step() {
    prefix_length = 0; ordered_count = 0; known_bound = 0; first_lane = 0; first_time = 0;
    is_first_stamped = 0; next_time = 0; is_stamped = 0; lane = 0; index = 0
}

inline append_entry(origin) {
    if
    :: prefix_length == length -> view_log[length] = origin; length++
    :: else -> assert(view_log[prefix_length] == origin)
    fi
}

inline advance_lane() {
    select (lane : 0 .. LANE_COUNT - 1);
    if
#ifdef BUG_RAISE_BOUND_AFTER_CLOSING
    :: lanes[lane].bound < MAX_TIME ->
#else
    :: lanes[lane].bound < MAX_TIME && !(IS_SEQUENCER_LANE(lane) && is_closed) ->
#endif
#ifndef BUG_STAMP_AT_PUBLISHED_BOUND
        lanes[lane].bound++;
#endif
        do
        :: lanes[lane].stamp_count < MAX_PAYLOADS ->
            lanes[lane].timestamp[lanes[lane].stamp_count] = lanes[lane].bound;
            lanes[lane].stamp_count++
        :: break
        od;
#ifdef BUG_STAMP_AT_PUBLISHED_BOUND
        lanes[lane].bound++;
#endif
    :: else
    fi
}

init {
    select (delegated_lane : 0 .. LANE_COUNT - 1);
    do
    :: atomic { advance_lane(); clear_step() }
    :: atomic {
        find_first_lane(false);
        if
        :: is_first_stamped -> append_entry(first_lane)
        :: else
        fi;
        clear_step()
    }
    :: is_closed = true
    :: atomic {
        is_closed && !is_assigning ->
        find_first_lane(true);
        if
#ifdef BUG_ASSIGN_BEFORE_OWN_BOUND
        :: !is_first_stamped ->
#else
        :: !is_first_stamped && IS_SEQUENCER_LANE(first_lane) ->
#endif
            assert(prefix_length == length);
            is_assigning = true;
            assigned_length = length
        :: else
        fi;
        clear_step()
    }
    :: atomic {
        is_assigning ->
        assert(assigned_length == length);  /* nobody else has extended the log */
        select (lane : 0 .. LANE_COUNT - 1);
        for (index : 1 .. length) {
            ordered_count = ordered_count + (view_log[index - 1] == lane)
        }
        if
        :: ordered_count < MAX_PAYLOADS -> prefix_length = length; append_entry(lane); assigned_length = length
        :: else
        fi;
        clear_step()
    }
    od
}
