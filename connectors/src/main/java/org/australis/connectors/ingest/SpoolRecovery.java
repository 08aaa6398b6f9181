package org.australis.connectors.ingest;

import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.australis.client.Source;
import org.australis.client.SourceOptions;
import org.australis.client.source.SourceJournal;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;

/**
 * Takes over the spools that ended runs have left. A run opens only those with one of its own streams, and does so before
 * it sends to that stream, since it would otherwise declare the spooled span empty.
 */
final class SpoolRecovery implements AutoCloseable {
    /** {@code heldRows} has the rows of the streams that this run has not resumed. All held rows end at {@code heldEnd}. */
    private record OpenSpool(
            RunDirectory directory,
            Source source,
            CompletableFuture<Void> completion,
            Map<String, Batch> heldRows,
            long heldEnd) {}

    /** Where a stream continues, and the recovered rows from there on. */
    record ResumePoint(long boundary, Batch rows) {}

    private final IngestTarget target;
    private final IngestProgress progress;
    private final Consumer<String> messages;
    private final List<RunDirectory> unopenedDirectories;
    private final List<OpenSpool> openSpools = new ArrayList<>();
    private final Map<String, Long> boundaries = new HashMap<>();

    SpoolRecovery(
            IngestTarget target, List<RunDirectory> directories, IngestProgress progress, Consumer<String> messages) {
        this.target = target;
        this.progress = progress;
        this.messages = messages;
        unopenedDirectories = new ArrayList<>(directories);
    }

    ResumePoint resumeStream(String stream, long committedFrontier) throws InterruptedException {
        for (RunDirectory directory : List.copyOf(unopenedDirectories)) {
            if (directory.hasStream(stream)) {
                tryOpenSpool(directory);
            }
        }
        long boundary = Math.max(committedFrontier, boundaries.getOrDefault(stream, Timestamps.BEGINNING));
        List<Batch> batches = new ArrayList<>();
        for (OpenSpool spool : openSpools) {
            Batch rows = spool.heldRows().remove(stream);
            if (rows != null) {
                batches.add(rows.slice(boundary, Timestamps.END));
            }
        }
        return new ResumePoint(boundary, Batch.concatenate(batches));
    }

    /** Opens the spool of the latest ended run, and returns its streams. For input that names no stream itself. */
    List<String> openLatestSpool() throws InterruptedException {
        for (RunDirectory directory : List.copyOf(unopenedDirectories)) {
            List<String> streams = listStreams(directory);
            if (!streams.isEmpty() && tryOpenSpool(directory)) {
                return streams;
            }
        }
        return List.of();
    }

    /** Deletes the spools that are done. {@code source} has been sent all resumed rows before {@code sentTime}. */
    void deleteFinishedSpools(Source source, long sentTime) {
        for (OpenSpool spool : List.copyOf(openSpools)) {
            if (spool.completion().state() == Future.State.SUCCESS
                    && spool.heldRows().isEmpty()
                    && spool.heldEnd() <= sentTime) {
                source.sync();
                spool.source().sync();
                openSpools.remove(spool);
                spool.directory().deleteFiles();
                spool.source().close();
            }
        }
    }

    @Override
    public void close() {
        for (OpenSpool spool : openSpools) {
            spool.source().close();
            if (!spool.heldRows().isEmpty()) {
                messages.accept(spool.directory().path() + " keeps rows for the next ingest of the streams "
                        + spool.heldRows().keySet());
            }
        }
    }

    private List<String> listStreams(RunDirectory directory) {
        return target.listStreamNames().stream().filter(directory::hasStream).toList();
    }

    /** Returns false if the directory is gone, or locked by a running ingest. */
    private boolean tryOpenSpool(RunDirectory directory) throws InterruptedException {
        unopenedDirectories.remove(directory);
        if (!Files.exists(directory.path())) {
            return false;
        }
        Source source;
        try {
            source = target.openSource(SourceOptions.createDurable(directory.path()));
        } catch (AustralisException exception) {
            if (exception.code() != AustralisException.Code.CONFLICT) {
                throw exception;
            }
            return false;
        }
        SourceJournal.Recovery recovery = source.getRecovery();
        recovery.boundaries().forEach((stream, boundary) -> boundaries.merge(stream, boundary, Math::max));
        Map<String, Batch> heldRows = target.getTable().streamColumn() >= 0
                ? target.groupByStream(recovery.heldRows())
                : new HashMap<>(Map.of(listStreams(directory).getFirst(), recovery.heldRows()));
        heldRows.replaceAll(
                (stream, rows) -> rows.slice(boundaries.getOrDefault(stream, Timestamps.BEGINNING), Timestamps.END));
        heldRows.values().removeIf(Batch::isEmpty);
        Batch allRows = Batch.concatenate(List.copyOf(heldRows.values()));
        long heldEnd = Arrays.stream(allRows.times(), 0, allRows.rowCount())
                .map(time -> time + 1)
                .max()
                .orElse(Timestamps.BEGINNING);
        CompletableFuture<Void> completion = source.getRecoveryCompletion();
        openSpools.add(new OpenSpool(directory, source, completion, heldRows, heldEnd));
        progress.addSegment(0, Timestamps.BEGINNING, completion);
        messages.accept("recovered " + recovery.segmentCount() + " unacknowledged segments and " + allRows.rowCount()
                + " unsent rows from " + directory.path());
        return true;
    }
}
