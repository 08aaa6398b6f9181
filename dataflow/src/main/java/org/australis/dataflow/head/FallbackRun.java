package org.australis.dataflow.head;

import java.util.List;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.AustralisException;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.chain.PlanFragment;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.stage.StageOutput;
import org.australis.dataflow.step.LaneMemory;
import org.australis.engine.plan.OutputGrid;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.feed.MissingInput;

/**
 * The lanes of a fallback head. They run the whole plan. The stable lane of their {@link LaneSet} is an empty root that never steps, so
 * no output becomes stable or is confirmed.
 *
 * <p>The first lane fetches a lookback of up to {@link LaneSet#HORIZON} before its first output. With a longer one it fetches half of that,
 * and a lane that reads up to {@link #MAX_HISTORY} as backlog replaces it. Earlier input is absent.
 */
public final class FallbackRun implements LaneHooks, LaneMemory.Holder {
    /** The members are logging the outage, so they must not have to read hours of input for every head. */
    private static final long MAX_HISTORY = 120 * Timestamps.SECOND;

    private final HeadContext context;
    private final StageOutput output;
    private final SUnion union;
    private final LaneDriver driver;
    private final LaneSet lanes;
    private final Runnable tickListener;
    private final long outputFrom;
    private final Span coldSpan;

    FallbackRun(HeadContext context, DeployedQuery query, FallbackStart.Position start, StageOutput output) {
        this.context = context;
        this.output = output;
        QueryEntry entry = query.getEntry();
        outputFrom = Math.max(start.outputFrom(), entry.computeRecordStart());
        HeadProgram program = HeadProgram.compileScans(
                query,
                PlanFragment.FIRST,
                query.compile(
                        new QueryPlan.StageInput(false, 0),
                        MissingInput.ofFallbackHead(entry.resolveQueryName(), outputFrom)));
        long lookback = program.getMaxLookback();
        coldSpan = new Span(
                Timestamps.subtract(outputFrom, lookback <= LaneSet.HORIZON ? lookback : LaneSet.HORIZON / 2),
                Math.max(start.liveFrontier(), outputFrom + 1));
        LaneOperators root = LaneOperators.createEmpty(program, outputFrom, Timestamps.BEGINNING);
        union = new SUnion(
                context.input(),
                query,
                program.listScanIndexes(),
                entry.stages().getFirst().deadlineNanos(),
                context.ticker()::requestTick,
                this);
        limitHistory();
        driver = new LaneDriver(
                context,
                union,
                program,
                OutputGrid.find(entry.plan()),
                new LaneState(new Lane(lookback, root.findInputStart(), outputFrom), root, 0),
                output);
        lanes = driver.getStates().getLanes();
        // No stable lane is on its way, so the first lane begins its warm-up without waiting for a deadline.
        lanes.recordDeadline(union.getStreams(), outputFrom, outputFrom + 1);
        tickListener = () -> {
            driver.updateLanes();
            driver.getConfirmer().getConfirmable().discardAfter(Timestamps.BEGINNING);
        };
        context.resources().memory().addHolder(this);
        context.ticker().addListener(tickListener);
        context.ticker().requestTick();
    }

    /** Follows a change of the catalog. Returns false if a new run must replace this one. */
    public boolean tryUpdateStreams() {
        if (union.isOutdated()) {
            if (!driver.tryUpdateStreams()) {
                return false;
            }
            limitHistory();
        }
        return true;
    }

    /** Reports to the output whether input arrives. */
    public void poll() {
        context.ticker().requestTick();
        List<MissingInput> stallCause = union.getInputs().findStallCause(outputFrom);
        if (stallCause != null) {
            output.setStalledOn(stallCause);
        }
        output.announceInput(union.getNewestOriginNanos());
    }

    /** Returns whether live output is late for lack of processing time. */
    public boolean isOverloaded() {
        return driver.getPolicy().isOverloaded();
    }

    /** Returns whether input was sent more than {@code delayNanos} after that of the newest output. */
    public boolean isOutputLate(long delayNanos) {
        return lanes.getForemostLane().getFrontier() < union.getVersionEnd()
                && Timestamps.subtract(union.getNewestOriginNanos(), delayNanos) > driver.getNewestOutputOriginNanos();
    }

    public void close() {
        context.ticker().removeListener(tickListener);
        context.resources().memory().removeHolder(this);
        driver.close();
        union.getInputs().close();
    }

    /** The limit of the stable lane. Before it, nothing is confirmed either. */
    @Override
    public long getProducerFrontier() {
        return Timestamps.BEGINNING;
    }

    @Override
    public long getResultFrontier(long stableFrontier) {
        return Timestamps.BEGINNING;
    }

    @Override
    public boolean hasFixedRoot() {
        return true;
    }

    @Override
    public Span getColdSpan() {
        return coldSpan;
    }

    @Override
    public boolean yieldsToReplicas() {
        return true;
    }

    @Override
    public long getStableBytes() {
        return 0;
    }

    @Override
    public LaneMemory.Usage measureTentativeState() {
        return driver.getStates().measureMemory();
    }

    @Override
    public boolean isDiscardedFirst() {
        return true;
    }

    @Override
    public void discardTrailingLane() {
        lanes.abandonTrailingLane();
    }

    @Override
    public void discardTentativeState() {
        driver.close();
        onMemoryFailure(
                new AustralisException(AustralisException.Code.LIMIT_EXCEEDED, "the node lacks memory for its state"));
    }

    /** The failure closes this run, which must not happen while {@link LaneMemory} iterates over its holders. */
    @Override
    public void onMemoryFailure(RuntimeException error) {
        context.environment().scheduler().execute(() -> output.onFailure(error));
    }

    private void limitHistory() {
        union.getInputs().excludeEventsBefore(Timestamps.subtract(outputFrom, MAX_HISTORY));
    }
}
