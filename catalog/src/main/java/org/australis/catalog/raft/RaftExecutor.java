package org.australis.catalog.raft;

import io.microraft.exception.RaftNodeFatalException;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import org.australis.core.io.Environment;
import org.australis.core.time.Timestamps;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs MicroRaft on the event loop. Its clock runs fast, because its heartbeat settings are whole seconds. */
final class RaftExecutor implements RaftNodeExecutor {
    /** MicroRaft's seconds per real second. */
    static final int CLOCK_RATE = 4;

    private static final Logger LOG = LoggerFactory.getLogger(RaftExecutor.class);

    /** MicroRaft adds only 25 ms, which is too little to break a tie between regions. */
    private static final long ELECTION_JITTER_NANOS = 400 * Timestamps.MILLISECOND;

    private final Environment environment;
    private boolean closed;

    RaftExecutor(Environment environment) {
        this.environment = environment;
    }

    /** Returns the fast clock. It starts well after 0, which MicroRaft takes as the time of the last heartbeat. */
    Clock createClock() {
        InstantSource source =
                () -> Instant.ofEpochSecond(3600, environment.clock().monotonicNanos() * CLOCK_RATE);
        return source.withZone(ZoneOffset.UTC);
    }

    /** Discards all current and later tasks. */
    void close() {
        closed = true;
    }

    @Override
    public void execute(Runnable task) {
        environment.scheduler().execute(() -> runTask(task));
    }

    @Override
    public void submit(Runnable task) {
        execute(task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        long delayNanos = unit.toNanos(delay) / CLOCK_RATE;
        if (task instanceof LeaderElectionTimeoutTask || task instanceof PreVoteTimeoutTask) {
            delayNanos += environment.random().nextLong(ELECTION_JITTER_NANOS);
        }
        environment.scheduler().schedule(delayNanos, () -> runTask(task));
    }

    private void runTask(Runnable task) {
        try {
            if (!closed) {
                task.run();
            }
        } catch (RaftNodeFatalException exception) {
            LOG.debug("MicroRaft has reported this failure and terminated", exception);
        }
    }
}
