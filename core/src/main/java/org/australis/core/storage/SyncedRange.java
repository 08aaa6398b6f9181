package org.australis.core.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.australis.core.io.Storage;

/**
 * The range of a log's file numbers that must exist, stored in the name of an empty file. It is the evidence of a sync
 * that survives the loss of the synced file. An update is one rename, so it is atomic and needs no free space.
 *
 * <p>Invariant, which the owner maintains: a file enters the range after its first sync and before its records are
 * acknowledged, and it is deleted only after a range without it is durable. See journal/lost-files.md.
 */
public final class SyncedRange {
    private static final String PREFIX = "synced-";

    private final Storage storage;
    private final String directory;
    private List<Runnable> waitingCallbacks = new ArrayList<>();
    private int pendingRenameCount;
    private long first;
    private long last;

    /** Reads the range in {@code directory}, or creates the empty one. File numbers begin at 1. */
    public SyncedRange(Storage storage, String directory) {
        this.storage = storage;
        this.directory = directory;
        List<String> names = listNames(storage, directory);
        if (names.isEmpty()) {
            storage.open(getPath()).close();
            return;
        }
        // A backup that is restored over a later directory leaves two names.
        names.subList(0, names.size() - 1).forEach(name -> storage.delete(directory + "/" + name));
        String[] parts = names.getLast().split("-", -1);
        first = Long.parseLong(parts[1]);
        last = Long.parseLong(parts[2]);
    }

    public static boolean exists(Storage storage, String directory) {
        return !listNames(storage, directory).isEmpty();
    }

    /** Returns the first file number, or 0 if the range is empty. */
    public long getFirst() {
        return first;
    }

    /** Returns the last file number, or 0 if the range is empty. */
    public long getLast() {
        return last;
    }

    public String getPath() {
        return formatPath(first, last);
    }

    /** Replaces the range, and calls back when that is durable, which may be at once. */
    public void update(long newFirst, long newLast, Runnable callback) {
        if (newFirst != first || newLast != last) {
            storage.rename(getPath(), formatPath(newFirst, newLast), this::finishRename);
            pendingRenameCount++;
            first = newFirst;
            last = newLast;
        }
        runWhenDurable(callback);
    }

    /** Runs {@code callback} once all updates are durable, which may be at once. */
    public void runWhenDurable(Runnable callback) {
        if (pendingRenameCount == 0) {
            callback.run();
        } else {
            waitingCallbacks.add(callback);
        }
    }

    private static List<String> listNames(Storage storage, String directory) {
        return storage.list(directory).stream()
                .filter(name -> name.matches(PREFIX + "[0-9]{19}-[0-9]{19}"))
                .toList();
    }

    private void finishRename() {
        if (--pendingRenameCount == 0) {
            List<Runnable> callbacks = waitingCallbacks;
            waitingCallbacks = new ArrayList<>();
            callbacks.forEach(this::runWhenDurable);
        }
    }

    private String formatPath(long rangeFirst, long rangeLast) {
        return String.format(Locale.ROOT, "%s/%s%019d-%019d", directory, PREFIX, rangeFirst, rangeLast);
    }
}
