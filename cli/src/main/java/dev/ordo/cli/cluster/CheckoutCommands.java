package dev.ordo.cli.cluster;

import java.util.List;

/** Provides commands on a local cluster that a checkout has, and the release archive lacks. */
public interface CheckoutCommands {
    List<Class<?>> listCommands();
}
