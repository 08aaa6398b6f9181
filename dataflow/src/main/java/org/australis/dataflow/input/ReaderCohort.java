package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.australis.core.io.Scheduler;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.StreamSet;
import org.australis.transport.Endpoint;

/**
 * Scans of one {@link ReaderGroup} that learn of its changes together, once per interval. It listens to the group in their stead, so a
 * boundary costs nothing per scan, and their steps read the same batches.
 *
 * <p>A listener is attached to either the group or one cohort, and moves only when both have told it the same. So it gets each span
 * once, and the spans before its stable frontier have been reported.
 */
final class ReaderCohort implements ScanReader.Listener {
    private record LiveSpan(StreamSet streams, long from, long to, long originNanos) {}

    private final ReaderGroup group;
    private final TimeGrid frontierGrid;
    private final Scheduler scheduler;
    private final Runnable closeListener;
    private final Set<ScanReader.Listener> members = new LinkedHashSet<>();

    /** Those that stay with the group until the next report. */
    private final Set<ScanReader.Listener> joiners = new LinkedHashSet<>();

    private final List<LiveSpan> spans = new ArrayList<>();
    private Scheduler.Timer timer;
    private long stableFrontier = Timestamps.BEGINNING;
    private long lastGroupFrontier = Timestamps.BEGINNING;
    private boolean hasChanged;

    /** The first report is after {@code delayNanos}. {@code closeListener} runs when the last listener has left. */
    ReaderCohort(Endpoint endpoint, ReaderGroup group, long intervalNanos, long delayNanos, Runnable closeListener) {
        this.group = group;
        this.closeListener = closeListener;
        scheduler = endpoint.scheduler();
        long stepWidth = ScanReader.computeStepWidth(endpoint.timeouts());
        frontierGrid = new TimeGrid(intervalNanos >= 2 * stepWidth ? stepWidth : 1, 0);
        timer = scheduler.schedule(delayNanos, () -> {
            timer = scheduler.scheduleRepeatedly(intervalNanos, this::reportChanges);
            reportChanges();
        });
        group.attachListener(this);
    }

    void addListener(ScanReader.Listener listener) {
        joiners.add(listener);
    }

    /** Returns {@code listener} to the group, after the callbacks that it has missed if it {@code isOpen}. */
    void removeListener(ScanReader.Listener listener, boolean isOpen) {
        joiners.remove(listener);
        if (members.remove(listener)) {
            group.attachListener(listener);
            if (isOpen) {
                reportSpans(spans, listener);
            }
        }
        if (members.isEmpty() && joiners.isEmpty()) {
            timer.cancel();
            group.detachListener(this);
            closeListener.run();
        }
    }

    boolean isMember(ScanReader.Listener listener) {
        return members.contains(listener);
    }

    long getStableFrontier() {
        return stableFrontier;
    }

    @Override
    public void onLiveSpan(StreamSet streams, long from, long to, long originNanos) {
        spans.add(new LiveSpan(streams, from, to, originNanos));
    }

    @Override
    public void onChange() {
        hasChanged = true;
    }

    private void reportChanges() {
        long groupFrontier = group.getStableFrontier();
        // A window would take a further step for the rest of a cell. A joiner has already seen that rest.
        boolean isExact = groupFrontier == lastGroupFrontier || groupFrontier == Timestamps.END || !joiners.isEmpty();
        long nextFrontier = isExact ? groupFrontier : Math.max(stableFrontier, frontierGrid.roundDown(groupFrontier));
        lastGroupFrontier = groupFrontier;
        if (hasChanged || nextFrontier != stableFrontier) {
            stableFrontier = nextFrontier;
            List<LiveSpan> mergedSpans = mergeSpans();
            spans.clear();
            hasChanged = false;
            members.forEach(member -> reportSpans(mergedSpans, member));
        }
        joiners.removeIf(joiner -> group.detachListener(joiner) && members.add(joiner));
    }

    /** Merges the spans that touch, if they have equal streams or are committed. No result crosses the stable frontier by merging. */
    private List<LiveSpan> mergeSpans() {
        spans.sort(Comparator.comparingLong(LiveSpan::from));
        List<LiveSpan> mergedSpans = new ArrayList<>();
        List<LiveSpan> laterSpans = new ArrayList<>();
        Map<StreamSet, Integer> lastIndexes = new HashMap<>();
        for (LiveSpan span : spans) {
            if (span.to() > stableFrontier) {
                Integer index = lastIndexes.get(span.streams());
                if (index != null
                        && laterSpans.get(index).to() == span.from()
                        && laterSpans.get(index).from() >= stableFrontier) {
                    laterSpans.set(index, uniteSpans(laterSpans.get(index), span));
                } else {
                    lastIndexes.put(span.streams(), laterSpans.size());
                    laterSpans.add(span);
                }
            } else if (!mergedSpans.isEmpty() && mergedSpans.getLast().to() >= span.from()) {
                mergedSpans.add(uniteSpans(mergedSpans.removeLast(), span));
            } else {
                mergedSpans.add(new LiveSpan(group.getStreams(), span.from(), span.to(), span.originNanos()));
            }
        }
        mergedSpans.addAll(laterSpans);
        return mergedSpans;
    }

    private static LiveSpan uniteSpans(LiveSpan first, LiveSpan second) {
        return new LiveSpan(
                first.streams(),
                first.from(),
                Math.max(first.to(), second.to()),
                Math.min(first.originNanos(), second.originNanos()));
    }

    private static void reportSpans(List<LiveSpan> spans, ScanReader.Listener listener) {
        for (LiveSpan span : spans) {
            listener.onLiveSpan(span.streams(), span.from(), span.to(), span.originNanos());
        }
        listener.onChange();
    }
}
