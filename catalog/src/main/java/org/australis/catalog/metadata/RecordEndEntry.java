package org.australis.catalog.metadata;

import java.util.List;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * What is needed to compute the record of a version again after it has released its input.
 *
 * @param end the end of the version's record
 * @param maxEnd the time up to which output may have been delivered. It is after {@code end} if the version failed in its drain.
 * @param streamCounts how many streams the table of each scan had then. Later ones can have rows before {@code end}, which the record lacks.
 * @param endsAtFailure whether the version had failed at {@code maxEnd} before it was dropped or, if it is a repair, has failed at all
 */
public record RecordEndEntry(long end, long maxEnd, List<Integer> streamCounts, boolean endsAtFailure) {
    public static final CatalogKind<RecordEndEntry> KIND = new CatalogKind<>("record_end", RecordEndEntry.class);

    public static RecordEndEntry create(CatalogSnapshot snapshot, QueryEntry version, long end) {
        long spanEnd = Math.min(end, version.span().to());
        return new RecordEndEntry(
                spanEnd,
                spanEnd,
                version.plan().scans().stream()
                        .map(scan -> snapshot.get(TableEntry.KIND, scan.table())
                                .streams()
                                .size())
                        .toList(),
                false);
    }

    public static @Nullable RecordEndEntry find(CatalogSnapshot snapshot, QueryEntry version) {
        return findByVersionId(snapshot, version.id());
    }

    static @Nullable RecordEndEntry findByVersionId(CatalogSnapshot snapshot, long versionId) {
        return snapshot.find(KIND, Long.toString(versionId));
    }

    /** Returns whether {@code version} has released its input, and it is not stored which streams existed then. */
    public static boolean lacksStreamCounts(CatalogSnapshot snapshot, QueryEntry version) {
        RecordEndEntry recordEnd = find(snapshot, version);
        return recordEnd == null ? !version.holdsInput(snapshot) : recordEnd.streamCounts.contains(0);
    }

    public static String formatName(QueryEntry version) {
        return Long.toString(version.id());
    }

    public RecordEndEntry withEnd(long newEnd) {
        return new RecordEndEntry(Math.min(newEnd, maxEnd), maxEnd, streamCounts, endsAtFailure);
    }

    public RecordEndEntry withEndAtFailure(boolean newEndsAtFailure) {
        return new RecordEndEntry(end, maxEnd, streamCounts, newEndsAtFailure);
    }

    /** Returns whether the record of the dropped {@code version} ends where it had failed before the drop. */
    public static boolean hasFailedBeforeDrop(CatalogSnapshot snapshot, QueryEntry version) {
        DrainEntry drain = DrainEntry.find(snapshot, version);
        RecordEndEntry recordEnd = find(snapshot, version);
        return drain != null ? drain.endsAtFailure() : recordEnd != null && recordEnd.endsAtFailure;
    }

    /** Returns whether {@code version} failed in its drain, before the time up to which it may have delivered output. */
    public static boolean hasIncompleteDrain(CatalogSnapshot snapshot, QueryEntry version) {
        RecordEndEntry recordEnd = find(snapshot, version);
        return recordEnd != null && recordEnd.end < recordEnd.maxEnd;
    }
}
