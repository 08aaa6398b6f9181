package org.australis.runtime;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads that run the system calls and TLS of connections with backlog, which took most of an event loop's time per byte. Their handlers
 * stay on the loop. See journal/striped-links.md.
 *
 * <p>Invariant: the loop takes their events only when it polls its own sockets, so backlog cannot keep it from reading live data.
 */
final class IoThreads {
    private static final Logger LOGGER = LoggerFactory.getLogger(IoThreads.class);
    private static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 3);

    private final String name;
    private final ManualIoEventLoop loop;
    private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();

    /** Null until the first channel moves. */
    private @Nullable EventLoopGroup group;

    IoThreads(String name, ManualIoEventLoop loop) {
        this.name = name;
        this.loop = loop;
    }

    /**
     * Moves {@code channel} from the event loop, which must call this outside Netty's callbacks, to one of the threads. Later operations on the
     * channel follow the earlier ones.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // A channel that cannot be registered is closed, and reports that.
    void adoptChannel(Channel channel) {
        if (group == null) {
            group = new MultiThreadIoEventLoopGroup(
                    THREAD_COUNT,
                    new DefaultThreadFactory(name + "-io", true),
                    NettyTransports.createIoHandlerFactory());
        }
        EventLoopGroup target = group;
        // No task of the channel may remain in the loop's queue, where it would run beside its new thread.
        runLoopTasks();
        if (channel.isActive()) {
            // The new thread does not know that writes wait for the socket.
            channel.deregister().addListener(_ -> target.register(channel).addListener(_ -> channel.flush()));
            runLoopTasks();
        }
    }

    /** Passes {@code event} to the event loop. It runs at once if that is the caller. */
    void deliverEvent(Runnable event) {
        if (loop.inEventLoop()) {
            event.run();
            return;
        }
        events.add(event);
        try {
            // The task only wakes the loop.
            loop.execute(() -> {});
        } catch (RejectedExecutionException exception) {
            LOGGER.debug("An I/O event has followed the end of the event loop", exception);
        }
    }

    boolean hasEvents() {
        return !events.isEmpty();
    }

    /** Runs the events that have arrived so far. Each only queues work, as a callback of Netty does. */
    void runEvents() {
        for (int count = events.size(); count > 0; count--) {
            events.remove().run();
        }
    }

    /** Closes the channels, and runs their last events. */
    void close() {
        if (group != null) {
            group.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
            runEvents();
        }
    }

    private void runLoopTasks() {
        while (loop.runNonBlockingTasks(0) > 0) {
            // A task may have queued another.
        }
    }
}
