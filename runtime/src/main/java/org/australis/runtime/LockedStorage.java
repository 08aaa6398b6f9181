package org.australis.runtime;

import java.nio.file.Path;
import java.util.function.Predicate;
import org.australis.core.io.Storage;

/** Storage in a further directory of a process, which no other process can open meanwhile. Use it on the loop. */
public final class LockedStorage implements AutoCloseable {
    private final DirectoryLock lock;
    private final FileStorage storage;
    private final Predicate<LockedStorage> unregisterAction;

    /** {@code unregisterAction} returns false if the storage is already closed. */
    LockedStorage(Path directory, NettyEventLoop loop, Predicate<LockedStorage> unregisterAction) {
        this.unregisterAction = unregisterAction;
        lock = DirectoryLock.acquire(directory);
        storage = new FileStorage(directory, new StorageThread(loop), "spool");
    }

    public Storage getStorage() {
        return storage;
    }

    /** Waits for the syncs in progress, closes the files and unlocks the directory. */
    @Override
    public void close() {
        if (unregisterAction.test(this)) {
            storage.close();
            lock.close();
        }
    }
}
