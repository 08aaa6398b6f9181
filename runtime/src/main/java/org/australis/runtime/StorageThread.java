package org.australis.runtime;

import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The one thread that uses a {@link FileStorage} and runs its callbacks. Any thread may call both components.
 *
 * @param failureHandler stops the process's event loop
 */
record StorageThread(Executor executor, Consumer<Throwable> failureHandler) {
    StorageThread(NettyEventLoop loop) {
        this(loop::post, loop::fail);
    }
}
