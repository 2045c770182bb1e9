/*
 * One site that applies and acknowledges entries as soon as they are stable, which may be before its own log has them.
 * broadcast.pml shows that the stable entries form one order, so a seqno identifies an entry here.
 *
 * Each BUG_ macro removes one rule of the site. The test checks that spin finds a violation for each of them.
 */

#define MAX_SEQNO 7
#define max(left, right) ((left) > (right) -> (left) : (right))

byte stable_seqno;
byte exposed_seqno;     /* the highest seqno that any run has shown to a client */

/* On the disk */
byte durable_seqno;
byte stored_seqno;

/* In memory */
byte applied_seqno;
byte evicted_seqno;     /* replicas and the archive find only later entries in memory */
byte rejoin_seqno;      /* of this run's Rejoin entry, or 0 before it is ordered */
byte recovered_seqno;   /* the end of the log when this run started */

#define has_rejoined (rejoin_seqno != 0 && applied_seqno >= rejoin_seqno)

#ifdef BUG_STORE_BEYOND_LOG
#define may_store 1
#else
#define may_store (stored_seqno < durable_seqno)
#endif

#ifdef BUG_EVICT_BEYOND_LOG
#define may_evict 1
#else
#define may_evict (evicted_seqno < durable_seqno)
#endif

#ifdef BUG_STALE_READ_AT_LOG_END
#define may_read_stale (applied_seqno >= recovered_seqno)
#else
#define may_read_stale has_rejoined
#endif

#ifdef BUG_SKIP_AFTER_LOG_END
#define may_skip_next_entry (applied_seqno >= recovered_seqno)
#else
#define may_skip_next_entry has_rejoined
#endif

active proctype site() {
    do
    :: d_step { stable_seqno < MAX_SEQNO -> stable_seqno++ }
    :: d_step { stable_seqno < MAX_SEQNO && rejoin_seqno == 0 -> stable_seqno++; rejoin_seqno = stable_seqno }
    :: d_step { durable_seqno < stable_seqno -> durable_seqno++ }
    :: d_step { applied_seqno < stable_seqno -> applied_seqno++; exposed_seqno = max(exposed_seqno, applied_seqno) }
    :: d_step { stored_seqno < applied_seqno && may_store -> stored_seqno++ }
    :: d_step { evicted_seqno < applied_seqno && may_evict -> evicted_seqno++; assert(evicted_seqno <= durable_seqno) }
    :: d_step { may_read_stale || may_skip_next_entry -> assert(applied_seqno >= exposed_seqno) }
    :: d_step {     /* A power loss. A log that ends before the store would make the disk suspect. */
        assert(stored_seqno <= durable_seqno);
        applied_seqno = stored_seqno;
        evicted_seqno = stored_seqno;
        recovered_seqno = durable_seqno;
        rejoin_seqno = 0
    }
    od
}
