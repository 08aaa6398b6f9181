package org.australis.core.io;

import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** Lets a failure stop the current event loop from code whose caller would swallow it, such as a future's callback. */
public final class FatalErrors {
    private static final ScopedValue<Consumer<Throwable>> HANDLER = ScopedValue.newInstance();

    private FatalErrors() {}

    /** Runs an event loop, or one of its tasks. {@code handler} gets the errors that are reported meanwhile. */
    public static void runWithHandler(Consumer<Throwable> handler, Runnable action) {
        ScopedValue.where(HANDLER, handler).run(action);
    }

    /** Has the effect of an exception that escapes a task. Outside an event loop, it only logs {@code error}. */
    public static void reportError(Throwable error) {
        if (HANDLER.isBound()) {
            HANDLER.get().accept(error);
        } else {
            LoggerFactory.getLogger(FatalErrors.class).error("A callback failed outside the event loop", error);
        }
    }
}
