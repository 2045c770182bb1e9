package dev.ordo.broadcast.log;

/** What a record of the site's last run, which is kept outside its data, says about the recovered disk. */
public enum RunRecord {
    UNAVAILABLE,
    MATCHING,
    /** The disk holds every write that the site has reported as durable. */
    COMPLETE,
    /** The site has reported a write as durable that the disk lacks. */
    LATER_WRITE,
    /** The site has had a run that the disk does not know. */
    LATER_RUN,
    /** The site has applied a configuration that the disk lacks. */
    LATER_CONFIGURATION;

    public boolean provesRollback() {
        return this == LATER_WRITE || this == LATER_RUN || this == LATER_CONFIGURATION;
    }
}
