package org.australis.server.backup;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.storage.RecordFile;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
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
    private final Map<FragmentId, Long> recordStarts;
    private final Map<FragmentId, Long> outputLimits;

    /** The maps are the results of {@link CapturePlanner#computeRecordStarts} and {@link CapturePlanner#getOutputLimits}. */
    FileVerifier(
            BlockStore blocks,
            List<StoredFile> previousFiles,
            CopyFaults faults,
            Map<FragmentId, Long> recordStarts,
            Map<FragmentId, Long> outputLimits) {
        this.recordStarts = recordStarts;
        this.outputLimits = outputLimits;
        this.blocks = blocks;
        this.previousFiles = previousFiles;
        this.faults = faults;
    }

    /** Throws UNAVAILABLE unless {@code files} can be used. {@code replicas} has the status of each captured replica of {@code node}.
     * The result is {@code files} without the versions of the damaged ones, so that the next backup reads those again. */
    List<StoredFile> verifyFiles(String node, List<FragmentStatus> replicas, List<StoredFile> files) {
        Map<StoredFile, SpanSet> spansByFile = files.stream()
                .filter(file -> file.path().contains("/stable/"))
                .collect(Collectors.toMap(file -> file, this::findIntactSpans));
        Set<StoredFile> damagedFiles = files.stream()
                .filter(file -> !isIntact(file)
                        || OutputFiles.lacksSealedSpan(file.path(), spansByFile.getOrDefault(file, new SpanSet())))
                .collect(Collectors.toSet());
        Set<String> refusedPaths = new TreeSet<>();
        Set<String> gapPaths = new HashSet<>();
        Set<String> logDirectories = new HashSet<>();
        String advice = "";
        for (FragmentStatus replica : replicas) {
            FragmentId id = new FragmentId(replica.queryId(), replica.stage(), replica.partition());
            String directory = id.toDirectory() + "/output-0/stable";
            logDirectories.add(directory);
            List<StoredFile> logFiles = selectFiles(files, directory);
            SpanSet intactSpans = uniteSpans(logFiles.stream().map(spansByFile::get));
            long start = Math.max(replica.retainedFrom(), recordStarts.getOrDefault(id, Timestamps.BEGINNING));
            List<Span> gaps = findLostSpans(intactSpans, start, replica.checkpointTime());
            List<Span> lostSpans = findLostSpans(
                    intactSpans,
                    start,
                    Math.max(replica.checkpointTime(), outputLimits.getOrDefault(id, Timestamps.BEGINNING)));
            if (lostSpans.isEmpty()) {
                continue;
            }
            SpanSet previousSpans =
                    uniteSpans(selectFiles(previousFiles, directory).stream().map(this::findIntactSpans));
            if (lostSpans.stream()
                    .anyMatch(span ->
                            !previousSpans.intersect(span.from(), span.to()).isEmpty())) {
                refusedPaths.add(directory + "/");
                advice = "; the previous backup has those rows, so use another directory if no replica can repair them";
            } else if (!gaps.isEmpty() && !faults.hasDamage(node, directory)) {
                // A gap that the previous backup has accepted is permanent, unless a file is damaged.
                // A replica with a known gap or damage is selected again only after the others.
                boolean isAcceptedGap = !previousSpans
                        .intersect(gaps.getLast().to(), Timestamps.END)
                        .isEmpty();
                if (logFiles.stream().anyMatch(damagedFiles::contains)) {
                    refusedPaths.add(directory + "/");
                } else if (!isAcceptedGap && !faults.hasGapOrDamage(node, directory)) {
                    gapPaths.add(directory + "/");
                }
            }
        }
        // A status has only the span of the first output.
        damagedFiles.stream()
                .map(StoredFile::path)
                .filter(path -> !logDirectories.contains(getDirectory(path))
                        && !(path.contains("/stable/") && faults.hasDamage(node, getDirectory(path))))
                .forEach(refusedPaths::add);
        refusedPaths.forEach(path -> faults.recordDamage(node, path));
        gapPaths.forEach(path -> faults.recordGap(node, path));
        refusedPaths.addAll(gapPaths);
        if (!refusedPaths.isEmpty()) {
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

    /** Returns the spans from {@code start} that a replica would lack after a restore. It computes those after its log and {@code minEnd} again. */
    private static List<Span> findLostSpans(SpanSet intactSpans, long start, long minEnd) {
        Span last = intactSpans.findLast();
        long end = last == null ? minEnd : Math.max(minEnd, last.to());
        return intactSpans.findGaps(start, Math.max(start, end));
    }

    private boolean isIntact(StoredFile file) {
        String directory = getDirectory(file.path());
        if (!directory.endsWith("/" + FragmentId.STATE_DIRECTORY)) {
            return RecordFile.isIntact(new StoredFileReader(blocks, file));
        }
        return ImmutableFile.isIntact(
                new StoredFileReader(blocks, file), file.path().substring(directory.length() + 1));
    }

    private SpanSet findIntactSpans(StoredFile file) {
        return OutputFiles.findIntactSpans(new StoredFileReader(blocks, file), file.path());
    }

    private static SpanSet uniteSpans(Stream<SpanSet> sets) {
        SpanSet union = new SpanSet();
        sets.forEach(spans -> spans.toList().forEach(span -> union.add(span.from(), span.to())));
        return union;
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
