package org.australis.client;

/** The thread-safe handle of a subscription with a listener. */
public final class Subscription implements AutoCloseable {
    Subscription() {}

    public void pause() {}

    public void resume() {}

    @Override
    public void close() {}
}
