package org.australis.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.australis.client.json.EventJsonWriter;
import org.australis.client.lifecycle.AlertChange;
import org.australis.client.lifecycle.AlertSubscriber;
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
        for (List<AlertChange> changes = subscriber.readChanges();
                !changes.isEmpty();
                changes = subscriber.readChanges()) {
            int firstIndex = 0;
            for (int index = 0; triggers != null && index < changes.size(); index++) {
                if (changes.get(index).type() == AlertChange.Type.NEW) {
                    triggers.awaitCapacity();
                    dispatchChanges(changes.subList(firstIndex, index + 1), triggers);
                    firstIndex = index + 1;
                }
            }
            dispatchChanges(changes.subList(firstIndex, changes.size()), null);
        }
        if (triggers != null) {
            triggers.awaitCompletion();
        }
    }

    /** With a {@code runner}, the last of {@code changes} triggers its command. */
    private void dispatchChanges(List<AlertChange> changes, @Nullable TriggerRunner runner) throws IOException {
        dispatchPermit.acquireUninterruptibly();
        try {
            printer.printChanges(changes);
            subscriber.acknowledgeChanges(changes.size());
            if (runner != null && runner.checkAge(changes.getLast().row())) {
                String json = EventJsonWriter.formatChange(subscriber.getQuery(), changes.getLast());
                subscriber.syncState();
                runner.startCommand(changes.getLast().row(), json);
            }
        } finally {
            dispatchPermit.release();
        }
    }

    private void stopDispatching() {
        try {
            var _ = dispatchPermit.tryAcquire(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
