package dev.ordo.cli.emulator;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The state of all links. Sites are numbered from 1.
 *
 * @param revision rises with each change, so that the emulator can confirm it
 * @param links by source, then by destination
 */
public record Network(long revision, List<List<Link>> links) {
    /** Computes the link from one site to another. */
    public interface LinkFunction {
        Link apply(int source, int destination);
    }

    public static Network create(long revision, int siteCount, LinkFunction function) {
        List<Integer> sites = IntStream.rangeClosed(1, siteCount).boxed().toList();
        return new Network(
                revision,
                sites.stream()
                        .map(source -> sites.stream()
                                .map(destination -> function.apply(source, destination))
                                .toList())
                        .toList());
    }

    public Link getLink(int source, int destination) {
        return links.get(source - 1).get(destination - 1);
    }

    public Network createNextRevision(LinkFunction function) {
        return create(revision + 1, links.size(), function);
    }
}
