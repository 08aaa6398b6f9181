package org.australis.core.io;

/** Lets a failure escape from code whose caller would swallow it, such as the callback of a future. */
public final class FatalErrors {
    private FatalErrors() {}

    /**
     * Passes {@code error} to the current thread's handler of uncaught exceptions. On an event loop, that has the effect
     * of an exception that escapes a task: the loop runs no further task.
     */
    public static void reportError(Throwable error) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, error);
    }
}
