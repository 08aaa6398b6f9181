package org.australis.server.backup;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.storage.RecordFile;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.feed.OutputFiles;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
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

    /** Throws UNAVAILABLE unless {@code files} can be used. {@code replicas} is what {@code node} reported before the captures. */
    void verifyFiles(String node, List<FragmentStatus> replicas, List<StoredFile> files) {
        List<String> refusedPaths = new ArrayList<>();
        for (StoredFile file : files) {
            if (RecordFile.isIntact(new StoredFileReader(blocks, file))) {
                continue;
            }
            String directory = file.path().substring(0, file.path().lastIndexOf('/') + 1);
            if (!directory.endsWith("/stable/")) {
                faults.recordDamage(node, file.path());
                refusedPaths.add(file.path());
                continue;
            }
            List<Span> lostSpans = findLostSpans(directory, replicas, files);
            // A replica with known damage is selected again only if all have damage.
            if (!lostSpans.isEmpty()
                    && (faults.recordDamage(node, file.path()) || isInPreviousBackup(directory, lostSpans))) {
                refusedPaths.add(file.path());
            }
        }
        if (!refusedPaths.isEmpty()) {
            throw BackupMethods.createRetryError(node + " has damage in " + String.join(", ", refusedPaths));
        }
    }

    /** Returns the spans that a replica would lack after a restore of {@code files}. It computes those after its checkpoint again. */
    private List<Span> findLostSpans(String directory, List<FragmentStatus> replicas, List<StoredFile> files) {
        FragmentStatus replica = replicas.stream()
                .filter(status -> directory.startsWith(
                        new FragmentId(status.queryId(), status.stage(), status.partition()).toDirectory() + "/"))
                .findFirst()
                .orElseThrow();
        SpanSet intactSpans = findIntactSpans(directory, files);
        Span last = intactSpans.findLast();
        // The status has only the start of the first output.
        return intactSpans.findGaps(
                directory.endsWith("/output-0/stable/") ? replica.retainedFrom() : Timestamps.BEGINNING,
                last == null ? replica.checkpointTime() : Math.max(replica.checkpointTime(), last.to()));
    }

    private boolean isInPreviousBackup(String directory, List<Span> spans) {
        SpanSet previousSpans = findIntactSpans(directory, previousFiles);
        return spans.stream()
                .anyMatch(
                        span -> !previousSpans.intersect(span.from(), span.to()).isEmpty());
    }

    private SpanSet findIntactSpans(String directory, List<StoredFile> files) {
        SpanSet spans = new SpanSet();
        for (StoredFile file : files) {
            if (file.path().startsWith(directory) && file.blockHashes().stream().allMatch(blocks::hasIntactBlock)) {
                OutputFiles.collectIntactSpans(new StoredFileReader(blocks, file), file.path(), spans);
            }
        }
        return spans;
    }
}
