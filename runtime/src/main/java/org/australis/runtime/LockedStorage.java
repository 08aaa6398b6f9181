package org.australis.runtime;

import java.nio.file.Path;
import org.australis.core.io.Storage;

/** Storage in a further directory of a process, which no other process can open meanwhile. Use it on the loop. */
public final class LockedStorage implements AutoCloseable {
    private final DirectoryLock lock;
    private final FileStorage storage;

    LockedStorage(Path directory, NettyEventLoop loop) {
        lock = DirectoryLock.acquire(directory);
        storage = new FileStorage(directory, loop, "spool");
    }

    public Storage getStorage() {
        return storage;
    }

    /** Waits for the syncs in progress, closes the files and unlocks the directory. */
    @Override
    public void close() {
        storage.close();
        lock.close();
    }
}
