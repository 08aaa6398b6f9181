package org.australis.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.australis.cli.PendingTriggers.Trigger;
import org.australis.client.json.EventJsonWriter;
import org.australis.client.lifecycle.AlertChange;
import org.australis.client.lifecycle.AlertSubscriber;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** Prints each change before it is acknowledged (at least once), and starts its command afterwards (at most once). */
final class ChangeDispatcher {
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

    /** Writes changes to standard output and flushes it. */
    interface ChangePrinter {
        void printChanges(List<AlertChange> changes) throws IOException;
    }

    private final AlertSubscriber subscriber;
    private final ChangePrinter printer;
    private final @Nullable TriggerRunner triggers;

    /** Held from printing a change to starting its command, so that a signal neither repeats nor skips anything. */
    private final Semaphore dispatchPermit = new Semaphore(1, true);

    ChangeDispatcher(AlertSubscriber subscriber, ChangePrinter printer, @Nullable TriggerRunner triggers) {
        this.subscriber = subscriber;
        this.printer = printer;
        this.triggers = triggers;
    }

    /** Runs until the subscription and all commands have ended. */
    void dispatchAll() throws IOException {
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopDispatching));
        AlertChange unfinished = subscriber.findUnfinishedAction();
        if (unfinished != null && triggers != null) {
            triggers.reportUnknownStart(createTrigger(unfinished));
            subscriber.endAction();
        }
        if (triggers != null) {
            triggers.startPendingCommands(dispatchPermit);
        }
        for (List<AlertChange> changes = subscriber.readChanges();
                !changes.isEmpty();
                changes = subscriber.readChanges()) {
            // After a power loss, a printed tentative alert could otherwise never be withdrawn.
            if (!changes.stream().allMatch(AlertChange::stable)) {
                subscriber.syncState();
            }
            for (AlertChange change : changes) {
                try (TriggerRunner.PreparedCommand command = prepareCommand(change)) {
                    dispatchChange(change, command);
                }
            }
        }
        if (triggers != null) {
            triggers.awaitCompletion();
        }
    }

    /** Each change is acknowledged by itself, since the process may end while a slow reader blocks the next one. */
    private void dispatchChange(AlertChange change, TriggerRunner.@Nullable PreparedCommand command)
            throws IOException {
        dispatchPermit.acquireUninterruptibly();
        try {
            printer.printChanges(List.of(change));
            // The alert has aged during the waits for a running command and for the reader of the output.
            if (command == null || !command.checkAge()) {
                subscriber.acknowledgeChanges(1);
            } else {
                subscriber.beginAction();
                command.startCommand();
                subscriber.endAction();
            }
        } finally {
            dispatchPermit.release();
        }
    }

    /** Returns null if {@code change} starts no command. */
    private TriggerRunner.@Nullable PreparedCommand prepareCommand(AlertChange change) throws IOException {
        if (triggers == null || change.type() != AlertChange.Type.NEW) {
            return null;
        }
        Trigger trigger = createTrigger(change);
        return triggers.checkAge(trigger) ? triggers.prepareCommand(trigger) : null;
    }

    private Trigger createTrigger(AlertChange change) {
        return new Trigger(
                change.row().formatId(),
                Timestamps.toInstant(change.row().getTime()),
                EventJsonWriter.formatChange(subscriber.getQuery(), change));
    }

    private void stopDispatching() {
        try {
            var _ = dispatchPermit.tryAcquire(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
