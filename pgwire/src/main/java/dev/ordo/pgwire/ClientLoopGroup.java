package dev.ordo.pgwire;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/** Event loops of which sessions use as many as {@link LoopCountController} chooses. Thread-safe. */
final class ClientLoopGroup extends MultiThreadIoEventLoopGroup {
    final LoopCountController controller;

    private final List<ClientEventLoop> loops = ImmutableList.copyOf(Iterables.filter(this, ClientEventLoop.class));

    ClientLoopGroup(int threadCount, int maxThreadCount, ThreadFactory threadFactory) {
        var sharedController = new LoopCountController(threadCount, maxThreadCount, System.nanoTime());
        super(maxThreadCount, threadFactory, NioIoHandler.newFactory(), sharedController);
        this.controller = sharedController;
    }

    /** As {@link ClientEventLoop#enablePriority}, for each loop. */
    void enablePriority() {
        loops.forEach(loop -> loop.execute(loop::enablePriority));
    }

    /** Returns the loop that should now serve the session with {@code processId}. */
    ClientEventLoop selectLoop(int processId) {
        return loops.get(processId % controller.getLoopCount());
    }

    @Override
    protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
        return new ClientEventLoop(this, executor, handlerFactory, (LoopCountController) arguments[0]);
    }
}
