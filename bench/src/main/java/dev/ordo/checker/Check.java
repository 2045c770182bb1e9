package dev.ordo.checker;

/** A kind of violation, with the promise that it breaks. */
public enum Check {
    LOST_COMMIT("P1", "an acknowledged append is not in the final list"),
    DUPLICATED_COMMIT("P2", "an append is in the final list twice"),
    ABORTED_COMMIT("P2", "an append is in the final list although its client was told that it aborted"),
    PARTIAL_COMMIT("P2", "only some of a transaction's appends are in the final lists"),
    UNKNOWN_ELEMENT("P2", "a final list holds an element that no client appended to it"),
    DIVERGED_SITE("P2", "the sites' final lists differ"),
    ABORTED_READ("P2", "a read saw an append that never committed"),
    INTERMEDIATE_READ("P2", "a read saw only some of a transaction's appends to a list"),
    OWN_WRITE("P2", "a read does not end in its transaction's latest append, or saw a later one"),
    DEPENDENCY_CYCLE("P2", "no serial order explains these transactions"),
    PREFIX_READ("P3", "a read is not a prefix of the final list"),
    OWN_COMMIT("P3", "a client missed its own earlier commit"),
    STRICT_READ("strict", "a strict read or a commit missed a commit that was acknowledged before it began"),
    MIN_SEQNO("min_seqno", "a read missed what the giver of its ordo.min_seqno had seen"),
    REQUEST_ID("request_id", "a request committed twice, or an answer about it was wrong"),
    ESCROW_SUM("escrow", "a final counter is not the sum of the committed differences"),
    ESCROW_BOUND("escrow", "a commit took a counter past the bounds of its CHECK"),
    ESCROW_READ("escrow", "a client read a counter value that its snapshot cannot have had"),
    LOCK_EXCLUSION("locks", "two transactions held the lock on one row at once"),
    LOCKED_ROW_CHANGE("locks", "a row changed while another transaction held its lock"),
    RESPONSE_TIME("P4", "an answer at a connected site took over 3 s"),
    AVAILABILITY("P4", "a connected site refused a transaction, or left its outcome unknown"),
    STALL("P4", "a connected site committed nothing for over 3 s"),
    RECOVERY("P4", "a site committed nothing within 60 s of a fault's end"),
    UNMARKED_STALE_READ("P5", "a read without a stale mark was older than a lease"),
    CUT_OFF_SERVICE("P5", "a cut-off site did other than refuse updates and answer stale reads with a mark"),
    UNEXPECTED_ERROR("errors", "a client got an error that no fault explains");

    final String promise;
    final String description;

    Check(String promise, String description) {
        this.promise = promise;
        this.description = description;
    }
}
