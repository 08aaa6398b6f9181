package org.australis.runtime;

import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.australis.core.io.Storage;

/** Storage in a further directory of a process, which no other process can open meanwhile. Use it on the loop. */
public final class LockedStorage implements AutoCloseable {
    private final DirectoryLock lock;
    private final FileStorage storage;
    private final Predicate<LockedStorage> unregisterAction;
    private boolean isClosed;

    /** {@code unregisterAction} returns false if the storage is already closed. */
    LockedStorage(Path directory, NettyEventLoop loop, Predicate<LockedStorage> unregisterAction) {
        this.unregisterAction = unregisterAction;
        lock = DirectoryLock.acquire(directory);
        Executor executor = callback -> loop.post(() -> {
            if (!isClosed) {
                callback.run();
            }
        });
        storage = new FileStorage(directory, new StorageThread(executor, loop::fail), "spool");
    }

    public Storage getStorage() {
        return storage;
    }

    /** Waits for the syncs in progress, closes the files and unlocks the directory. No callback runs afterwards. */
    @Override
    public void close() {
        if (unregisterAction.test(this)) {
            isClosed = true;
            storage.close();
            lock.close();
        }
    }
}
