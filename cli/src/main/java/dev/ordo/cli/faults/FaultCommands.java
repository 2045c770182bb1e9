package dev.ordo.cli.faults;

import dev.ordo.cli.cluster.CheckoutCommands;
import java.util.List;

/** The only entry to this package, which {@code packaging/build-archive} removes. */
public final class FaultCommands implements CheckoutCommands {
    @Override
    public List<Class<?>> listCommands() {
        return List.of(FaultTestCommand.class);
    }
}
