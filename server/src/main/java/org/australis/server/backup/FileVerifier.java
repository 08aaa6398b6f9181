package org.australis.server.backup;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.australis.core.storage.RecordFile;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.feed.OutputFiles;
import org.australis.ingest.RetainedCopy;
import org.australis.ingest.log.ChunkFiles;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.server.backup.BackupMethods.PartitionGap;
import org.australis.server.backup.Manifest.StoredFile;

/**
 * Refuses the downloaded files of a node if they are damaged. A damaged block stays in an output file after its repair, and files are
 * renamed, so an output log is judged by the spans that its intact blocks cover.
 */
final class FileVerifier {
    private final BlockStore blocks;
    private final List<StoredFile> previousFiles;
    private final CopyFaults faults;

    FileVerifier(BlockStore blocks, List<StoredFile> previousFiles, CopyFaults faults) {
        this.blocks = blocks;
        this.previousFiles = previousFiles;
        this.faults = faults;
    }

    /** Throws UNAVAILABLE unless {@code files} can be used. {@code replicas} has the status of each captured replica of {@code node}.
     * The result is {@code files} without the versions of the damaged ones, so that the next backup reads those again. */
    List<StoredFile> verifyFiles(String node, List<FragmentStatus> replicas, List<StoredFile> files) {
        Set<StoredFile> damagedFiles = files.stream()
                .filter(file -> !RecordFile.isIntact(new StoredFileReader(blocks, file)))
                .collect(Collectors.toSet());
        Set<String> refusedPaths = new TreeSet<>();
        Set<String> logDirectories = new HashSet<>();
        String advice = "";
        for (FragmentStatus replica : replicas) {
            String directory = new FragmentId(replica.queryId(), replica.stage(), replica.partition()).toDirectory()
                    + "/output-0/stable";
            logDirectories.add(directory);
            List<StoredFile> logFiles = selectFiles(files, directory);
            List<Span> lostSpans = findLostSpans(replica, findIntactSpans(logFiles, damagedFiles));
            // A gap without a damaged file may be permanent. A replica with known damage is selected again only if all
            // have damage.
            if (!lostSpans.isEmpty() && isInPreviousBackup(directory, lostSpans)) {
                refusedPaths.add(directory + "/");
                advice = "; the previous backup has those rows, so use another directory if no replica can repair them";
            } else if (!lostSpans.isEmpty()
                    && logFiles.stream().anyMatch(damagedFiles::contains)
                    && !faults.hasDamage(node, directory)) {
                refusedPaths.add(directory + "/");
            }
        }
        // A status has only the span of the first output.
        damagedFiles.stream()
                .map(StoredFile::path)
                .filter(path -> !logDirectories.contains(getDirectory(path))
                        && !(path.contains("/stable/") && faults.hasDamage(node, getDirectory(path))))
                .forEach(refusedPaths::add);
        if (!refusedPaths.isEmpty()) {
            refusedPaths.forEach(path -> faults.recordDamage(node, path));
            throw BackupMethods.createRetryError(node + " has damage in " + String.join(", ", refusedPaths) + advice);
        }
        return files.stream()
                .map(file -> damagedFiles.contains(file)
                        ? new StoredFile(file.path(), file.size(), "", file.blockHashes())
                        : file)
                .toList();
    }

    /** Throws UNAVAILABLE if the previous backup has an entry of {@code lost}, which has not expired. */
    void verifyGap(String node, PartitionGap lost) {
        String directory = RetainedCopy.formatRestoredDirectory(lost.partition());
        if (selectFiles(previousFiles, directory + "/log").stream()
                .anyMatch(file -> ChunkFiles.hasEntryOf(new StoredFileReader(blocks, file), file.path(), lost.gap()))) {
            faults.recordDamage(node, directory + "/");
            throw BackupMethods.createRetryError(node + " has lost entries of ingest partition " + lost.partition()
                    + " that the previous backup has; use another directory to keep those");
        }
    }

    /** Returns the spans that {@code replica} would lack after a restore. It computes those after its checkpoint again. */
    private static List<Span> findLostSpans(FragmentStatus replica, SpanSet intactSpans) {
        Span last = intactSpans.findLast();
        long end = last == null ? replica.checkpointTime() : Math.max(replica.checkpointTime(), last.to());
        return intactSpans.findGaps(replica.retainedFrom(), Math.max(replica.retainedFrom(), end));
    }

    private boolean isInPreviousBackup(String directory, List<Span> spans) {
        List<StoredFile> files = selectFiles(previousFiles, directory);
        SpanSet previousSpans = findIntactSpans(files, Set.copyOf(files));
        return spans.stream()
                .anyMatch(
                        span -> !previousSpans.intersect(span.from(), span.to()).isEmpty());
    }

    /** Only the files that are not in {@code suspectFiles} are known to be intact. */
    private SpanSet findIntactSpans(List<StoredFile> files, Set<StoredFile> suspectFiles) {
        SpanSet spans = new SpanSet();
        files.forEach(file -> OutputFiles.collectIntactSpans(
                new StoredFileReader(blocks, file), file.path(), !suspectFiles.contains(file), spans));
        return spans;
    }

    private static List<StoredFile> selectFiles(List<StoredFile> files, String directory) {
        return files.stream()
                .filter(file -> file.path().startsWith(directory + "/"))
                .toList();
    }

    private static String getDirectory(String path) {
        return path.substring(0, path.lastIndexOf('/'));
    }
}
