package org.australis.dataflow.deployment;

import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.QueryOwner;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.ReplacementEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.core.AustralisException;
import org.australis.core.io.Capacities;
import org.australis.core.selection.Selection;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.step.CostMeter;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.dataflow.step.QueryLoad;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineFactory;
import org.australis.engine.PipelineOptions;
import org.australis.engine.ScanSelections;
import org.australis.engine.StreamMatcher;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.store.StoreFiles;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/** A query's catalog entry, with what is derived from it: its edges, its streams and its compiled programs. */
public final class DeployedQuery {

    private static final long MIN_FAILOVER_BOUND_NANOS = 2500 * Timestamps.MILLISECOND;

    private final Catalog catalog;
    private final Capacities capacities;
    private final BooleanSupplier isStateScarce;

    private final Map<Integer, StreamMatcher> matchers = new HashMap<>();
    private final Map<Integer, Selection> selections = new HashMap<>();
    private final Map<String, ScheduledReferenceTable> referenceTables;
    private final QueryLoad load;
    private QueryEntry entry;
    private QueryFailures failures;

    private @Nullable QueryStreams streams;
    private long outputEnd = Timestamps.END;

    /** The result of {@link #listRepairs} for {@link #repairsSnapshot}. Each replica polls it. */
    private List<QueryEntry> repairs = List.of();

    private WeakReference<CatalogSnapshot> repairsSnapshot = new WeakReference<>(null);

    /** {@code isStateScarce} is passed to the {@link PipelineOptions}. */
    public DeployedQuery(Catalog catalog, QueryEntry entry, Capacities capacities, BooleanSupplier isStateScarce) {
        this.isStateScarce = isStateScarce;
        this.capacities = capacities;
        this.catalog = catalog;
        this.entry = entry;
        referenceTables = entry.plan().referenceTables().stream()
                .distinct()
                .collect(Collectors.toUnmodifiableMap(
                        table -> table, table -> new ScheduledReferenceTable(catalog, entry, table)));
        QueryOwner owner = entry.settings().owner();
        load = new QueryLoad(entry.maxDelayNanos(), owner == null ? Double.POSITIVE_INFINITY : owner.maxCores());
        failures = new QueryFailures(entry, List.of());
    }

    public QueryLoad getLoad() {
        return load;
    }

    public Catalog getCatalog() {
        return catalog;
    }

    /** Returns whether this version has a predecessor, or {@code stage} may have been assigned to other nodes. */
    public boolean hasEarlierReplicas(int stage) {
        List<String> formerNodes = entry.stages().get(stage).formerNodes();
        return !entry.span().predecessor().isEmpty() || formerNodes == null || !formerNodes.isEmpty();
    }

    public QueryEntry getEntry() {
        return entry;
    }

    /** Adopts a later entry of the same query. Its plan and start never change. */
    public void update(QueryEntry newEntry) {
        if (!isRunning() || !newEntry.scans().equals(entry.scans())) {
            streams = null;
        }
        entry = newEntry;
        referenceTables.values().forEach(table -> table.update(newEntry));
        failures = QueryFailures.read(catalog.getSnapshot(), newEntry);
        VersionState.Draining drain = entry.findDrain();
        long dropEnd = drain == null ? Timestamps.BEGINNING : drain.end();
        outputEnd = Math.min(entry.span().to(), entry.dropped() ? dropEnd : failures.findFailedFrontier());
    }

    public QueryFailures getFailures() {
        return failures;
    }

    /** Returns whether the query may still have to compute output. A failed one does when it is resumed, replaced or dropped. */
    public boolean holdsInput() {
        return entry.holdsInput();
    }

    public boolean isRunning() {
        return holdsInput() && failures.findQueryFailure() == null;
    }

    /** Returns whether a dropped query's record may still be extended to the frontier of another replica. */
    public boolean isEndOpen() {
        return entry.state() instanceof VersionState.Draining drain && !drain.isEndFinal();
    }

    /** Returns the time beyond which a stage computes no stable output. */
    public long findOutputEnd() {
        return outputEnd;
    }

    /** Returns the end of the record if the version has released its input and the catalog has that end; otherwise {@code BEGINNING}. */
    public long findReleasedEnd() {
        VersionState.Ended recordEnd = entry.findRecordEnd();
        return recordEnd == null ? Timestamps.BEGINNING : recordEnd.end();
    }

    /** Returns whether an earlier version may still extend its record, which subscribers read before this one's. */
    public boolean hasUnfinishedPredecessor() {
        return entry.listProducers(catalog.getSnapshot()).stream()
                .anyMatch(version -> version.id() != entry.id() && version.holdsInput());
    }

    /** Returns whether other SQL still fills the record, so that the end of the log is no measure of its age. */
    public boolean hasUnfinishedContinuation() {
        return entry.dropped()
                && !entry.listUnfinishedContinuations(catalog.getSnapshot()).isEmpty();
    }

    /** See {@link QueryEntry#hasFailedBeforeDrop}. */
    public boolean hasFailedBeforeDrop() {
        return entry.hasFailedBeforeDrop();
    }

    /** See {@link QueryEntry#hasIncompleteDrain}. */
    public boolean hasIncompleteDrain() {
        return entry.hasIncompleteDrain();
    }

    /** Returns whether this version is replaced, and the drain of it or of a later version has no final end yet. */
    public boolean isReplacedWithOpenEnd() {
        return entry.span().to() != Timestamps.END
                && (isEndOpen()
                        || listSuccessors().stream()
                                .map(QueryEntry::findDrain)
                                .anyMatch(laterDrain -> laterDrain != null && !laterDrain.isEndFinal()));
    }

    /** Returns whether this version has successors, and each was dropped before it had any output. */
    public boolean hasOnlyEmptySuccessors() {
        List<QueryEntry> successors = listSuccessors();
        return !successors.isEmpty() && successors.stream().allMatch(this::hasEmptyRecord);
    }

    private boolean hasEmptyRecord(QueryEntry version) {
        VersionState.Draining versionDrain = version.findDrain();
        if (versionDrain != null) {
            return versionDrain.end() <= version.computeRecordStart();
        }
        VersionState.Ended recordEnd = version.findRecordEnd();
        return recordEnd != null && recordEnd.maxEnd() <= version.computeRecordStart();
    }

    private List<QueryEntry> listSuccessors() {
        QueryEntry latest = catalog.getSnapshot().find(QueryEntry.KIND, entry.resolveQueryName());
        return latest == null
                ? List.of()
                : latest.listVersions(catalog.getSnapshot()).stream()
                        .dropWhile(version -> version.id() != entry.id())
                        .skip(1)
                        .toList();
    }

    /** Returns the repairs whose output belongs to the record. */
    public List<QueryEntry> listRepairs() {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        if (!repairsSnapshot.refersTo(snapshot)) {
            repairs = entry.listRepairs(snapshot).stream()
                    .filter(repair -> !repair.isTrialRepair())
                    .toList();
            repairsSnapshot = new WeakReference<>(snapshot);
        }
        return repairs;
    }

    /** Returns the ids of {@link #listRepairs}, and those of the repairs of each continuation among them. */
    public List<Long> listTransitiveRepairIds() {
        return listRepairs().stream()
                .flatMap(repair -> Stream.concat(Stream.of(repair), repair.listRepairs(catalog.getSnapshot()).stream()))
                .map(QueryEntry::id)
                .toList();
    }

    /**
     * Returns whether a repair supplies the rest of the record from {@code time} on, so that no peer is needed for it: other SQL
     * continues this failed version, or a recomputation reaches its end.
     */
    public boolean isContinuedAt(long time) {
        return listRepairs().stream()
                .anyMatch(repair ->
                        (repair.continuesFailedVersion() || repair.span().to() >= findReleasedEnd())
                                && repair.span().from() <= time);
    }

    public int findFirstHostedStage() {
        return entry.findFirstHostedStage();
    }

    public QueryPlan.Scan getScan(int scan) {
        return entry.plan().scans().get(scan);
    }

    public QueryPlan.Stage getStage(int stage) {
        return entry.plan().stages().get(stage);
    }

    QueryPlan.Step getStep(QueryPlan.StageInput step) {
        return step.scan() ? getScan(step.index()) : getStage(step.index());
    }

    public TableEntry getTable(int scan) {
        return Objects.requireNonNull(
                catalog.getSnapshot().find(TableEntry.KIND, getScan(scan).table()));
    }

    public List<String> getReplicas(int stage, int partition) {
        return entry.stages().get(stage).replicasByPartition().get(partition);
    }

    /** Returns whether an unfinished replacement has added {@code node} to a fragment. */
    public boolean isAddedReplica(int stage, int partition, String node) {
        ReplacementEntry replacement = catalog.getSnapshot()
                .find(ReplacementEntry.KIND, ReplacementEntry.formatName(entry.id(), stage, partition));
        return replacement != null && replacement.newNode().equals(node);
    }

    /** Returns the stage that consumes a step's output, or -1 for the last stage. */
    public int findConsumerStage(QueryPlan.StageInput step) {
        for (int stage = 0; stage < entry.stages().size(); stage++) {
            if (getStage(stage).inputs().contains(step)) {
                return stage;
            }
        }
        return -1;
    }

    /** Throws INVALID if the plan has no such feed. */
    public void checkFeed(FeedId feed) {
        if (feed.stage() >= entry.stages().size()
                || feed.consumerPartition() >= countOutputs(new QueryPlan.StageInput(false, feed.stage()))) {
            throw AustralisException.invalid("query " + entry.name() + " has no feed " + feed);
        }
    }

    public int countOutputs(QueryPlan.StageInput step) {
        int consumerStage = findConsumerStage(step);
        return consumerStage < 0 ? 1 : getStage(consumerStage).partitionCount();
    }

    /** Returns the streams of the running query. They change only with the membership version of a table. */
    public QueryStreams getStreams() {
        if (streams == null || !isCurrent(streams)) {
            streams = QueryStreams.find(catalog.getSnapshot(), entry);
        }
        return streams;
    }

    /** Returns whether the catalog has resolved no fence of the query's tables since {@code knownStreams} were found. */
    public boolean isCurrent(QueryStreams knownStreams) {
        return IntStream.range(0, entry.scans().size())
                .allMatch(scan -> knownStreams.scans().get(scan).membershipVersion()
                        == getTable(scan).membershipVersion());
    }

    public boolean matchesStream(int scan, TableEntry.Stream stream) {
        return getMatcher(scan).matches(stream.name(), stream.site());
    }

    /** Returns the streams, columns and rows that a scan needs. */
    public Selection getSelection(int scan) {
        return selections
                .computeIfAbsent(
                        scan,
                        _ -> ScanSelections.deriveSelection(entry.plan().scans().get(scan)))
                .withStreams(QueryStreams.findEligibleNames(catalog.getSnapshot(), entry, scan));
    }

    private StreamMatcher getMatcher(int scan) {
        return matchers.computeIfAbsent(scan, _ -> QueryStreams.compileMatcher(catalog.getSnapshot(), entry, scan));
    }

    /** Returns whether the bound leaves time to detect a failed ingest member and turn to another. */
    public boolean allowsFailover() {
        return entry.maxDelayNanos() >= MIN_FAILOVER_BOUND_NANOS;
    }

    public MissingInput describeFragment(MissingInput.Cause cause, int stage, int partition) {
        return MissingInput.ofFragment(cause, entry.name(), stage, partition, entry.start());
    }

    /** Returns a program that shares no mutable state with any other, so that it can run on any thread. */
    public FragmentProgram compile(QueryPlan.StageInput step, MissingInput identity) {
        return compile(step, identity, null);
    }

    /** Returns a program that moves large keyed state to {@code files}. */
    public FragmentProgram compile(QueryPlan.StageInput step, MissingInput identity, @Nullable StoreFiles files) {
        return new FragmentProgram(
                step.scan()
                        ? entry.name() + "/scan-" + (step.index() + 1) + "/" + identity.region()
                        : identity.fragment(),
                createFactory(step, files),
                () -> createFactory(step, files),
                entry.computeInputStart(step),
                getStep(step).lookback(),
                identity,
                capacities.stepRowCount(),
                getStep(step).outputKeys(),
                countOutputs(step),
                new CostMeter(load));
    }

    /** Returns the memory quota of one pipeline. */
    public long computeQuotaBytes() {
        QueryOwner owner = entry.settings().owner();
        return Math.min(capacities.getFragmentQuotaBytes(), owner == null ? Long.MAX_VALUE : owner.maxMemoryBytes());
    }

    private PipelineFactory createFactory(QueryPlan.StageInput step, @Nullable StoreFiles files) {
        try {
            PipelineOptions options = new PipelineOptions(
                    entry.start(), Map.of(), computeQuotaBytes(), isStateScarce, files, Map.copyOf(referenceTables));
            return step.scan()
                    ? PipelineCompiler.compileScan(entry.plan(), step.index(), options)
                    : PipelineCompiler.compile(getStep(step).root(), options);
        } catch (StackOverflowError | LinkageError error) {
            throw new AustralisException(AustralisException.Code.INTERNAL, error.toString(), error);
        }
    }
}
