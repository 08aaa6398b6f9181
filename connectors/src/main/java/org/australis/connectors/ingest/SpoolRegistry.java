package org.australis.connectors.ingest;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/**
 * Lists the spools of this machine in the {@link StateFiles}. A run so finds those of another {@code --spool}, and detects
 * one that is unmounted or deleted, whose span it would otherwise declare empty.
 */
final class SpoolRegistry {
    private static final String ROOT_LIST = "spools.v1";

    /** Precedes a run's name in the suffix of the file that lists its streams. That file exists only while its spool does. */
    private static final String RUN_PREFIX = "spool.v1.";

    private final StateFiles files;
    private final Path spoolRoot;
    private final String table;
    private final long tableCreationTime;

    SpoolRegistry(StateFiles files, Path spoolRoot, String table, long tableCreationTime) {
        this.files = files;
        this.tableCreationTime = tableCreationTime;
        this.spoolRoot = spoolRoot.toAbsolutePath();
        this.table = table;
    }

    /** Call it before anything else is stored in {@code directory}. */
    void createSpool(RunDirectory directory) {
        if (!files.readLines(ROOT_LIST).contains(spoolRoot.toString())) {
            files.appendLines(ROOT_LIST, List.of(spoolRoot.toString()));
        }
        directory.storeTableCreationTime(tableCreationTime);
    }

    /** Call it before anything of {@code streams} is spooled. */
    void registerStreams(RunDirectory directory, List<String> streams) {
        List<String> lines = streams.stream().map(RunDirectory::encodeName).toList();
        directory.addStreams(lines);
        // A run with another --spool could not delete a copy in this one's.
        StateFiles.appendToFile(
                files.listWritablePaths(RUN_PREFIX + directory.getName()).getFirst(), lines);
    }

    void deleteSpool(RunDirectory directory) {
        files.deleteCopies(RUN_PREFIX + directory.getName());
        directory.deleteFiles();
    }

    /** Returns the directories of running and ended runs, oldest first. */
    List<RunDirectory> listDirectories() {
        return RunDirectory.listExisting(listRoots(), table).stream()
                .filter(directory -> !isObsolete(directory))
                .toList();
    }

    /** Returns the spools of files that were followed for an earlier table of the same name. The new table reads them from their start. */
    List<RunDirectory> listObsoleteDirectories() {
        return RunDirectory.listExisting(listRoots(), table).stream()
                .filter(this::isObsolete)
                .toList();
    }

    /** Returns the captures of running and ended runs, oldest first. */
    List<CaptureDirectory> listCaptures() {
        return CaptureDirectory.listExisting(listRoots(), table);
    }

    /** Throws CORRUPT if a registered spool of one of {@code streams} is missing. */
    void requireSpools(List<String> streams) {
        List<String> suffixes = files.listSuffixes(RUN_PREFIX);
        Set<String> presentSuffixes = listDirectories().stream()
                .filter(RunDirectory::hasStreamList)
                .map(directory -> RUN_PREFIX + directory.getName())
                .collect(Collectors.toSet());
        for (String suffix : suffixes) {
            // It is read after the listing, so it is empty if another run has deleted the spool meanwhile.
            Set<String> lines = presentSuffixes.contains(suffix) ? Set.of() : files.readLines(suffix);
            for (String stream : streams) {
                if (lines.contains(RunDirectory.encodeName(stream))) {
                    throw AustralisException.corrupt("the spool " + table + "/" + suffix.substring(RUN_PREFIX.length())
                            + " may have unsent rows of stream '" + stream + "', but is in none of " + listRoots()
                            + ". Mount or restore it, or pass its new location with --spool. If it is lost, delete "
                            + files.listCopies(suffix) + " and send its rows again before any later input");
                }
            }
        }
    }

    /** A cursor outlives its spool in the directory of its capture or, for a followed file, in the state files. */
    @Nullable
    InputCursor readCursor(String key) {
        if (!Path.of(key).isAbsolute()) {
            return findCapture(key).map(CaptureDirectory::readCursor).orElse(null);
        }
        return files.listCopies(formatCursorSuffix(key)).stream()
                .flatMap(path -> Stream.ofNullable(StateFiles.readFile(path, InputCursor.class)))
                .max(Comparator.comparingLong(InputCursor::sequenceNumber))
                .orElse(null);
    }

    /** Stores {@code cursor} unless a later one is stored. The caller has the spool open in which it is durable. */
    void storeCursor(InputCursor cursor) {
        InputCursor stored = readCursor(cursor.key());
        if (stored != null && stored.sequenceNumber() >= cursor.sequenceNumber()) {
            return;
        }
        if (Path.of(cursor.key()).isAbsolute()) {
            files.listWritablePaths(formatCursorSuffix(cursor.key()))
                    .forEach(path -> StateFiles.replaceFile(path, cursor));
        } else {
            findCapture(cursor.key()).ifPresent(directory -> directory.storeCursor(cursor));
        }
    }

    /** Marks the cursor of an input whose spool is invalid, since the cursor outlives that spool. The caller has the spool open. */
    void rejectCursor(RunDirectory.InputState input) {
        InputCursor stored = input.cursorKey() == null ? null : readCursor(input.cursorKey());
        if (stored != null && !stored.isRejected() && stored.inputId().equals(input.inputId())) {
            storeCursor(stored.withRejection());
        }
    }

    /** A spool of an earlier release belongs to this table if it is registered for it or, by two machines' clocks, younger. */
    private boolean isObsolete(RunDirectory directory) {
        Long creationTime = directory.readTableCreationTime();
        boolean isOfOtherTable = creationTime != null
                ? creationTime != tableCreationTime
                : RunDirectory.parseCreationTime(directory.getName()) < tableCreationTime
                        && files.listCopies(RUN_PREFIX + directory.getName()).isEmpty();
        String key = isOfOtherTable ? directory.readInputState().cursorKey() : null;
        return key != null && Path.of(key).isAbsolute();
    }

    private Optional<CaptureDirectory> findCapture(String name) {
        return listCaptures().stream()
                .filter(directory -> directory.getName().equals(name))
                .findFirst();
    }

    private static String formatCursorSuffix(String key) {
        return "cursor-" + StateFiles.computeDigest(key) + ".v1.json";
    }

    private List<Path> listRoots() {
        return Stream.concat(
                        Stream.of(spoolRoot),
                        files.readLines(ROOT_LIST).stream().map(Path::of))
                .distinct()
                .toList();
    }
}
