package org.australis.server.backup;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.australis.catalog.CatalogImage;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.catalog.metadata.VersionState.Draining.Phase;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.server.backup.BackupMethods.Capture;
import org.australis.server.backup.BackupMethods.CaptureRequest;
import org.australis.server.backup.BackupMethods.FileId;
import org.australis.server.backup.BackupMethods.PartitionLog;
import org.australis.server.backup.BackupMethods.PausedStream;
import org.australis.server.backup.BackupMethods.SourceFile;
import org.australis.server.backup.Manifest.StoredFile;

/** Captures and downloads the whole cluster once. The captures count only if the catalog has the same definitions before and after them, and has resolved their fences. */
final class BackupAttempt {
    private record StoredCatalog(StoredFile file, CatalogImage image) {}

    private final ClusterConfig config;
    private final NodeSessions sessions;
    private final BlockStore blocks;
    private final FileDownloader downloader;
    private final CopyFaults faults;

    /** The nodes that may reach the catalog leader, voters first. */
    private final Deque<String> catalogNodes = new ArrayDeque<>();

    BackupAttempt(
            ClusterConfig config,
            NodeSessions sessions,
            BlockStore blocks,
            FileDownloader downloader,
            CopyFaults faults) {
        this.faults = faults;
        this.config = config;
        this.sessions = sessions;
        this.blocks = blocks;
        this.downloader = downloader;
    }

    /** Returns a manifest whose blocks are durable. */
    Manifest copyCluster(LineageCheck lineage) {
        long time = Timestamps.fromInstant(Instant.now());
        sessions.openSessions(
                config.nodes().stream().map(ClusterConfig.Node::name).toList());
        sessions.getReports().keySet().stream()
                .sorted(Comparator.comparing(node -> !config.catalogVoters().contains(node)))
                .limit(config.catalogVoters().size() + 1L)
                .forEach(catalogNodes::add);
        CatalogImage earlierImage = downloadCatalog().image();
        lineage.checkCatalog(earlierImage);
        requireResolvedDrops(earlierImage);
        CapturePlanner planner =
                new CapturePlanner(earlierImage.state(), sessions.getReports(), sessions.getId(), faults);
        Map<String, List<Capture>> capturesByNode = captureFiles(planner.planRounds());
        StoredCatalog catalog = downloadCatalog();
        if (!catalog.image().hasSameDefinitions(earlierImage)) {
            throw BackupMethods.createRetryError("the catalog has changed while the files were captured");
        }
        capturesByNode.values().stream()
                .flatMap(List::stream)
                .forEach(capture -> requireResolvedFences(capture, catalog.image()));
        List<PartitionLog> logs = capturesByNode.values().stream()
                .flatMap(List::stream)
                .flatMap(capture -> capture.logs().stream())
                .toList();
        lineage.checkLogs(logs, catalog.image());
        FileVerifier verifier = new FileVerifier(
                blocks,
                downloader.listPreviousFiles(),
                faults,
                planner.computeRecordStarts(),
                planner.getOutputLimits());
        List<StoredFile> files = ConcurrentTasks.mapAll(
                        List.copyOf(sessions.getReports().keySet()), node -> {
                            List<Capture> captures = capturesByNode.getOrDefault(node, List.of());
                            captures.stream()
                                    .flatMap(capture -> capture.gaps().stream())
                                    .filter(gap -> gap.gap().rowsEnd()
                                            > TrimLimitEntry.findLimit(
                                                    catalog.image().state(),
                                                    gap.partition().table()))
                                    .forEach(gap -> verifier.verifyGap(node, gap));
                            return downloadFiles(node, captures, verifier);
                        })
                .stream()
                .flatMap(List::stream)
                .toList();
        List<PausedStream> pausedStreams = capturesByNode.values().stream()
                .flatMap(List::stream)
                .flatMap(capture -> capture.pausedStreams().stream())
                .toList();
        Map<String, String> regionsByNode = ClusterRestore.assignDirectories(
                        catalog.image().state())
                .keySet()
                .stream()
                .filter(config::hasNode)
                .collect(Collectors.toMap(node -> node, config::findRegion));
        return new Manifest(
                time,
                catalog.image().catalogId(),
                sessions.getId() | 1,
                regionsByNode,
                pausedStreams,
                logs.stream()
                        .map(log -> LineageCheck.createLogEnd(log, catalog.image()))
                        .toList(),
                catalog.file(),
                files);
    }

    private Map<String, List<Capture>> captureFiles(List<Map<String, CaptureRequest>> rounds) {
        Map<String, List<Capture>> capturesByNode = new ConcurrentHashMap<>();
        for (Map<String, CaptureRequest> round : rounds) {
            ConcurrentTasks.runAll(
                    round.entrySet(),
                    request -> capturesByNode
                            .computeIfAbsent(request.getKey(), _ -> new ArrayList<>())
                            .add(sessions.callNode(request.getKey(), BackupMethods.CAPTURE_FILES, request.getValue())));
        }
        return capturesByNode;
    }

    /** A restored cluster would resolve an open fence without its statement, and compute other output from the input after it. */
    private static void requireResolvedFences(Capture capture, CatalogImage image) {
        capture.fenceVersionsByTable().forEach((table, version) -> {
            if (version > image.state().get(TableEntry.KIND, table).membershipVersion()) {
                throw BackupMethods.createRetryError("a statement on table " + table + " is in progress");
            }
        });
    }

    /**
     * Restored replicas cannot tell where a dropped record had ended, so a fence would end it after all restored input. That is a
     * prefix of the lost record only if the lost cluster needed a fence too.
     */
    private static void requireResolvedDrops(CatalogImage image) {
        if (image.state().list(QueryEntry.KIND).stream()
                .anyMatch(query ->
                        query.state() instanceof VersionState.Draining drain && drain.phase() == Phase.REPORTING)) {
            throw BackupMethods.createRetryError("the record of a dropped query has not ended yet");
        }
    }

    private List<StoredFile> downloadFiles(String node, List<Capture> captures, FileVerifier verifier) {
        List<SourceFile> sourceFiles =
                captures.stream().flatMap(capture -> capture.files().stream()).toList();
        try {
            if (captures.isEmpty()) {
                return List.of();
            }
            sessions.callNode(node, BackupMethods.RESUME_TRIMMING, sessions.getId());
            List<StoredFile> files = downloader.downloadFiles(sessions, node, sourceFiles);
            sessions.callNode(node, BackupMethods.VERIFY_SESSION, sessions.getId());
            sessions.closeSession(node);
            return verifier.verifyFiles(
                    node,
                    captures.stream()
                            .flatMap(capture -> capture.replicas().stream())
                            .toList(),
                    files);
        } catch (RuntimeException exception) {
            downloader.distrustVersions(sourceFiles);
            throw exception;
        } finally {
            sessions.closeSession(node);
        }
    }

    private StoredCatalog downloadCatalog() {
        while (true) {
            String node = catalogNodes.getFirst();
            try {
                int size = sessions.callNode(node, BackupMethods.CAPTURE_CATALOG, sessions.getId());
                StoredFile file = downloader.downloadFile(
                        sessions,
                        node,
                        new SourceFile(
                                FileId.CATALOG,
                                "catalog",
                                size,
                                UUID.randomUUID().toString()));
                return new StoredCatalog(file, blocks.readCatalog(file));
            } catch (AustralisException exception) {
                catalogNodes.removeFirst();
                if (exception.code() != AustralisException.Code.UNAVAILABLE || catalogNodes.isEmpty()) {
                    throw exception;
                }
            }
        }
    }
}
