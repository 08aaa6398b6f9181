package org.australis.engine.aggregate;

import java.util.List;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.PlanNode;

/**
 * Summarizes all stored rows of one partition from its first section until {@code end}. With n rows, a section has about 2 sqrt(n), so
 * a step reads about that many at each end of the frame. It is immutable.
 *
 * @param total the merged summaries of the sections
 */
record HotPartition(List<Section> sections, long end, FrameSummary total, long rowCount, long byteCount) {
    private static final int OBJECT_BYTES = 128;

    /** The rows from {@code from}, which is the time of the first one, until the next section. */
    record Section(long from, int rowCount, FrameSummary summary) {}

    static HotPartition createEmpty(PlanNode.Over node, long end) {
        return create(List.of(), end, FrameSummary.summarizeRows(node, Batch.EMPTY));
    }

    private static HotPartition create(List<Section> sections, long end, FrameSummary total) {
        long rowCount = 0;
        long byteCount = OBJECT_BYTES + total.estimateBytes();
        for (Section section : sections) {
            rowCount += section.rowCount();
            byteCount += OBJECT_BYTES + section.summary().estimateBytes();
        }
        return new HotPartition(sections, end, total, rowCount, byteCount);
    }

    long getStart() {
        return sections.isEmpty() ? end : sections.getFirst().from();
    }

    /** Returns the latest start of a frame that expires at most {@code maxRowCount} summarized rows. */
    long findMaxFrameStart(int maxRowCount) {
        long expiredRowCount = 0;
        for (int index = 0; rowCount > maxRowCount && index < sections.size(); index++) {
            expiredRowCount += sections.get(index).rowCount();
            if (expiredRowCount > maxRowCount) {
                return sections.get(index).from();
            }
        }
        return Timestamps.END;
    }

    /** {@code newSections} have all rows from {@link #end} until {@code newEnd}. */
    HotPartition appendSections(PlanNode.Over node, List<Section> newSections, long newEnd) {
        List<FrameSummary> parts = Stream.concat(
                        Stream.of(total), newSections.stream().map(Section::summary))
                .toList();
        return create(
                Stream.concat(sections.stream(), newSections.stream()).toList(),
                newEnd,
                FrameSummary.mergeSummaries(node, parts));
    }

    /** Removes each section that has a row before {@code time}. */
    HotPartition removeSectionsBefore(PlanNode.Over node, long time) {
        if (getStart() >= time) {
            return this;
        }
        List<Section> remaining =
                sections.stream().filter(section -> section.from() >= time).toList();
        return create(
                remaining,
                Math.max(end, time),
                FrameSummary.mergeSummaries(
                        node, remaining.stream().map(Section::summary).toList()));
    }
}
