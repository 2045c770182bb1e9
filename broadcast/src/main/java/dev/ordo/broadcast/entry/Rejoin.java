package dev.ordo.broadcast.entry;

/** The entry that starts a site's incarnation. No payload of an earlier incarnation of the site follows it. */
public record Rejoin(int siteId, long incarnation) implements Entry.Body {}
