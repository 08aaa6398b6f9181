package org.australis.connectors.ingest;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.core.AustralisException;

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

    SpoolRegistry(StateFiles files, Path spoolRoot, String table) {
        this.files = files;
        this.spoolRoot = spoolRoot.toAbsolutePath();
        this.table = table;
    }

    void registerRoot() {
        if (!files.readLines(ROOT_LIST).contains(spoolRoot.toString())) {
            files.appendLines(ROOT_LIST, List.of(spoolRoot.toString()));
        }
    }

    /** Call it before anything of {@code streams} is spooled. */
    void registerStreams(RunDirectory directory, List<String> streams) {
        if (!streams.isEmpty()) {
            directory.addStreams(streams);
            List<String> lines = streams.stream().map(RunDirectory::encodeName).toList();
            // A run with another --spool could not delete a copy in this one's.
            files.writeFirstCopy(RUN_PREFIX + directory.getName(), path -> LineFiles.appendLines(path, lines));
        }
    }

    void deleteSpool(RunDirectory directory) {
        files.deleteCopies(RUN_PREFIX + directory.getName());
        directory.deleteFiles();
    }

    /** Returns the directories of running and ended runs, newest first. */
    List<RunDirectory> listDirectories() {
        return RunDirectory.listExisting(listRoots(), table);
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

    private List<Path> listRoots() {
        return Stream.concat(
                        Stream.of(spoolRoot),
                        files.readLines(ROOT_LIST).stream().map(Path::of))
                .distinct()
                .toList();
    }
}
