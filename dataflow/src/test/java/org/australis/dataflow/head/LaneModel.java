package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.StreamSet;

/** Runs a {@link LaneSet} on a schedule of arrivals. Time is in ticks of 100 ms, and work takes no time. */
final class LaneModel implements LaneInput, LaneSet.Listener {
    static final int DEADLINE_TICKS = 20;

    private static final long TICK = 100 * Timestamps.MILLISECOND;

    /** When one tick of one stream arrives. Backlog is not live. */
    record Arrival(int time, boolean isLive) {}

    /**
     * The outcome of a schedule.
     *
     * @param lateCount the live segments that no lane had read at their deadline
     * @param regressionCount the ticks of output that lacked input of an earlier version
     * @param stepsPerTick the ticks that tentative lanes have read, per tick of the schedule
     */
    record Result(int lateCount, int regressionCount, int maxLaneCount, int finalLaneCount, double stepsPerTick) {}

    private record Segment(int stream, int tick, boolean isLive) {
        StreamSet getStreams() {
            StreamSet streams = new StreamSet();
            streams.set(stream);
            return streams;
        }
    }

    private final int tickCount;
    private final StreamSet streams = new StreamSet();
    private final Map<Integer, List<Segment>> segmentsByArrival = new HashMap<>();
    private final List<StreamSet> receivedByTick;
    private final List<StreamSet> deliveredByTick;
    private final LaneSet lanes;
    private int stableTick;
    private int liveTick;
    private int stepCount;
    private int regressionCount;

    LaneModel(List<List<Arrival>> inputs, int lookbackTicks) {
        tickCount = inputs.getFirst().size();
        streams.set(0, inputs.size());
        receivedByTick = Stream.generate(StreamSet::new).limit(tickCount + 1L).toList();
        deliveredByTick = Stream.generate(StreamSet::new).limit(tickCount + 1L).toList();
        for (int stream = 0; stream < inputs.size(); stream++) {
            for (int tick = 0; tick < tickCount; tick++) {
                Arrival arrival = inputs.get(stream).get(tick);
                segmentsByArrival
                        .computeIfAbsent(arrival.time(), _ -> new ArrayList<>())
                        .add(new Segment(stream, tick, arrival.isLive()));
            }
        }
        lanes = new LaneSet(this, lookbackTicks * TICK, 0, 0, this, 0);
    }

    Result runSchedule() {
        int lateCount = 0;
        int maxLaneCount = 0;
        for (int now = 0; now < tickCount; now++) {
            segmentsByArrival.getOrDefault(now, List.of()).forEach(this::receiveSegment);
            List<Segment> due = segmentsByArrival.getOrDefault(now - DEADLINE_TICKS, List.of()).stream()
                    .filter(Segment::isLive)
                    .toList();
            due.forEach(segment ->
                    lanes.recordDeadline(segment.getStreams(), segment.tick() * TICK, (segment.tick() + 1) * TICK));
            do {
                advanceLanes(now * TICK);
            } while (lanes.tryForkLane(now * TICK, true));
            lateCount += (int) due.stream()
                    .filter(segment -> !deliveredByTick.get(segment.tick()).get(segment.stream()))
                    .count();
            maxLaneCount = Math.max(maxLaneCount, lanes.getLanes().size() - 1);
        }
        return new Result(
                lateCount, regressionCount, maxLaneCount, lanes.getLanes().size() - 1, (double) stepCount / tickCount);
    }

    private void receiveSegment(Segment segment) {
        receivedByTick.get(segment.tick()).set(segment.stream());
        while (receivedByTick.get(stableTick).equals(streams)) {
            stableTick++;
        }
        if (segment.isLive()) {
            liveTick = Math.max(liveTick, segment.tick() + 1);
            lanes.recordLiveInput(segment.getStreams(), (segment.tick() + 1) * TICK);
        }
    }

    private void advanceLanes(long nowNanos) {
        for (Lane lane : lanes.getLanes().reversed()) {
            while (lanes.getLanes().contains(lane)) {
                StepPlan plan = lanes.planStep(lane);
                if (plan == null) {
                    break;
                }
                runStep(lane, plan, nowNanos);
            }
        }
    }

    private void runStep(Lane lane, StepPlan plan, long nowNanos) {
        StreamSet readStreams = StreamSet.subtractSet(streams, plan.absentStreams());
        for (int tick = (int) (plan.from() / TICK); tick < plan.limit() / TICK; tick++) {
            if (!StreamSet.isSubset(readStreams, receivedByTick.get(tick))) {
                throw new AssertionError(lane + " reads input of tick " + tick + " that has not arrived");
            }
            stepCount += lane.equals(lanes.getStableLane()) ? 0 : 1;
            if (plan.from() >= lane.getFrontier()) {
                regressionCount += StreamSet.isSubset(deliveredByTick.get(tick), readStreams) ? 0 : 1;
                deliveredByTick.get(tick).or(readStreams);
            }
        }
        lane.beginStep(plan);
        lanes.recordStep(lane, plan.limit(), nowNanos);
    }

    @Override
    public StreamSet getStreams() {
        return streams;
    }

    @Override
    public long getStableFrontier() {
        return stableTick * TICK;
    }

    @Override
    public long getLiveFrontier() {
        return liveTick * TICK;
    }

    @Override
    public long getVersionEnd() {
        return Timestamps.END;
    }

    @Override
    public Coverage findCoverage(long from, long limit) {
        int tick = (int) (from / TICK);
        StreamSet received = receivedByTick.get(tick);
        while (tick * TICK < limit && receivedByTick.get(tick).equals(received)) {
            tick++;
        }
        StreamSet absent = StreamSet.subtractSet(streams, received);
        return new Coverage(Math.min(limit, tick * TICK), absent, absent);
    }

    @Override
    public boolean tryFork(Lane parent, Lane child, Fork fork) {
        return true;
    }

    @Override
    public boolean trySnapshot(Lane lane, Lane snapshot) {
        return true;
    }

    @Override
    public void onDiscard(Lane lane) {}
}
