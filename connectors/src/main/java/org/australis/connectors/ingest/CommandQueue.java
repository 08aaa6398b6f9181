package org.australis.connectors.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.australis.runtime.Directories;
import org.jspecify.annotations.Nullable;

/**
 * Orders the commands of this machine that have not yet locked their streams. One that waits for the cluster or for a lock has
 * older input than those after it, which would otherwise declare its span empty. Each has a state file {@code entry-NAME/v1.json}
 * with the streams that it may need, which counts while the command holds the lock {@code entry-NAME}.
 */
final class CommandQueue implements Closeable {
    private static final int UNREPORTED_POLL_COUNT = 100;
    private static final String ENTRY_PREFIX = "entry-";

    /** It has its own directory, since a listing may omit a file that is being replaced. */
    private static final String FILE_NAME = "/v1.json";

    private static final StreamSelection ANY_STREAM = new StreamSelection(List.of(), List.of(), false);

    private final StateFiles files;
    private final StreamLocks locks;
    private final String name = RunDirectory.createUniqueName();

    /** The entries whose file this command has read. Without it, such an entry is leaving, and any other may be joining. */
    private final Set<String> joinedEntries = new HashSet<>();

    /** Null once this command has left the queue. */
    private @Nullable StreamSelection ownSelection;

    private List<StreamSelection> olderSelections;
    private long readNanos = System.nanoTime();

    /** Joins the queue of {@code table}. */
    CommandQueue(IngestOptions options, String table) throws IOException {
        files = new StateFiles(options, table, "queue");
        locks = new StreamLocks(files, _ -> false);
        boolean _ = locks.tryLock(ENTRY_PREFIX + name);
        storeSelection(options.streams());
        olderSelections = readOlderSelections();
    }

    /** Returns whether this command is in the queue, and has started before the capture {@code captureName}. */
    boolean precedesCapture(String captureName) {
        return ownSelection != null && name.compareTo(captureName) < 0;
    }

    /** Returns whether an older command may need {@code stream}. */
    boolean isReserved(StreamDescription stream) {
        return listOlderSelections().stream()
                .anyMatch(selection -> selection.isEmpty() || selection.selectsStream(stream));
    }

    /** Waits until every older command knows its streams. */
    void waitForSelections(Consumer<String> messages) throws InterruptedException {
        for (int pollCount = 0; listOlderSelections().stream().anyMatch(StreamSelection::isEmpty); pollCount++) {
            if (pollCount == UNREPORTED_POLL_COUNT) {
                messages.accept(
                        "an earlier ingest on this machine has not yet read which streams it has; waiting for it");
            }
            Thread.sleep(StreamLocks.POLL_INTERVAL);
        }
    }

    /** Lets later commands lock any other stream than {@code streams}, unless the user has selected it. */
    void limitToStreams(Collection<StreamDescription> streams) {
        if (ownSelection != null && ownSelection.isEmpty() && !streams.isEmpty()) {
            storeSelection(new StreamSelection(
                    streams.stream().map(StreamDescription::name).toList(), List.of(), false));
        }
    }

    void leaveQueue() {
        if (ownSelection != null) {
            ownSelection = null;
            deleteEntry(ENTRY_PREFIX + name);
            locks.retainLocks(Set.of());
        }
    }

    @Override
    public void close() throws IOException {
        try (locks) {
            leaveQueue();
        }
    }

    private List<StreamSelection> listOlderSelections() {
        if (!olderSelections.isEmpty() && System.nanoTime() - readNanos >= StreamLocks.POLL_INTERVAL.toNanos()) {
            olderSelections = readOlderSelections();
            readNanos = System.nanoTime();
        }
        return olderSelections;
    }

    private List<StreamSelection> readOlderSelections() {
        List<StreamSelection> selections = new ArrayList<>();
        for (String entry : files.listSuffixes(ENTRY_PREFIX)) {
            if (entry.compareTo(ENTRY_PREFIX + name) >= 0) {
                continue;
            }
            if (locks.tryLock(entry)) {
                deleteEntry(entry);
                continue;
            }
            StreamSelection selection = StateFiles.readFile(getPath(entry + FILE_NAME), StreamSelection.class);
            if (selection != null) {
                joinedEntries.add(entry);
                selections.add(selection);
            } else if (!joinedEntries.contains(entry)) {
                selections.add(ANY_STREAM);
            }
        }
        locks.retainLocks(Set.of(ENTRY_PREFIX + name));
        return selections;
    }

    private void storeSelection(StreamSelection selection) {
        StateFiles.replaceFile(getPath(ENTRY_PREFIX + name + FILE_NAME), selection);
        ownSelection = selection;
    }

    private void deleteEntry(String entry) {
        Directories.deleteRecursively(getPath(entry));
    }

    private Path getPath(String suffix) {
        return files.listWritablePaths(suffix).getFirst();
    }
}
