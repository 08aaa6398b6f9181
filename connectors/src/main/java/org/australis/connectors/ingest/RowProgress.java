package org.australis.connectors.ingest;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.australis.connectors.input.RowChunk;
import org.australis.core.time.Timestamps;

/**
 * Finds the row time that all of an input has reached, from which {@code --max-disorder} counts. The order in which a backlog is
 * parsed is not that of its arrival, so a row counts for another connection only once that one has been idle.
 */
final class RowProgress {
    /** That many consecutive suspect rows are no fault of a clock. It bounds the rows that are held while a backlog is read. */
    private static final int MAX_SUSPECT_ROW_COUNT = 10_000;

    /** A connection has reached {@code time} once it is parsed up to {@code offset} without a valid row. */
    private record Credit(long time, long offset) {}

    private final int senderCount;

    /** The time that each open connection has reached. It is empty with one sender. */
    private final Map<Long, Long> timesByConnection = new HashMap<>();

    /** Those that have had an accepted row since the last interval. */
    private final Set<Long> connectionsWithRows = new HashSet<>();

    private final Map<Long, Credit> creditsByConnection = new HashMap<>();
    /** The time with which the previous interval began. */
    private long previousIntervalTime = Timestamps.BEGINNING;

    private boolean hasChunkRow;

    /** The time that the connections have reached whose parsing has not begun. */
    private long waitingTime = Timestamps.BEGINNING;

    /** The earliest time of those that have ended since the last interval. Their senders may be about to connect again. */
    private long endedTime = Timestamps.END;

    private long connection = RowChunk.NO_CONNECTION;
    private long connectionTime = Timestamps.BEGINNING;
    private long latestTime = Timestamps.BEGINNING;
    private long confirmedTime = Timestamps.BEGINNING;
    private long suspectTime = Timestamps.BEGINNING;
    private int suspectRowCount;

    /** The earliest and the latest of the suspect rows that {@link #addRowAheadOfClock} has added. */
    private long firstAheadTime = Timestamps.END;

    private long lastAheadTime = Timestamps.BEGINNING;

    /** Whether a row counts only at the end of the input. */
    private boolean defersRows;

    RowProgress(int senderCount) {
        this.senderCount = senderCount;
    }

    long getConfirmedTime() {
        return confirmedTime;
    }

    /** Returns the time of the latest row that is not suspect. */
    long getLatestTime() {
        return latestTime;
    }

    /** Continues after an earlier run, whose {@code openConnections} have reached at least its boundary. */
    void restoreTime(long time, Collection<Long> openConnections) {
        latestTime = time;
        confirmedTime = time;
        openConnections.forEach(this::beginChunk);
    }

    void beginChunk(long chunkConnection) {
        hasChunkRow = false;
        connection = senderCount > 1 ? chunkConnection : RowChunk.NO_CONNECTION;
        if (connection != RowChunk.NO_CONNECTION) {
            connectionTime = timesByConnection.computeIfAbsent(connection, _ -> Timestamps.BEGINNING);
        }
    }

    /** A row is suspect if it may have been beyond {@code max_clock_skew} when it arrived. The next row that is not discounts it. */
    void addRow(long time, boolean isSuspect) {
        hasChunkRow = true;
        if (isSuspect && suspectRowCount < MAX_SUSPECT_ROW_COUNT) {
            suspectRowCount++;
            suspectTime = Math.max(suspectTime, time);
            return;
        }
        suspectRowCount = 0;
        suspectTime = Timestamps.BEGINNING;
        firstAheadTime = Timestamps.END;
        lastAheadTime = Timestamps.BEGINNING;
        latestTime = Math.max(latestTime, time);
        connectionTime = Math.max(connectionTime, time);
        confirmedTime = connection == RowChunk.NO_CONNECTION && !defersRows ? latestTime : confirmedTime;
    }

    /**
     * Adds a suspect row that may have been ahead of the clock, but within {@code max_clock_skew}. A producer's clock may be fast for
     * good, so such rows count once they have advanced by more than {@code confirmationNanos} without another row between them.
     */
    void addRowAheadOfClock(long time, long confirmationNanos) {
        if (time > Timestamps.add(firstAheadTime, confirmationNanos)) {
            addRow(lastAheadTime, false);
        }
        firstAheadTime = Math.min(firstAheadTime, time);
        lastAheadTime = Math.max(lastAheadTime, time);
        connectionTime = Math.max(connectionTime, latestTime);
        addRow(time, true);
    }

    /** Returns the time of the latest row, apart from the suspect ones that another row has discounted. */
    long getLatestPlausibleTime() {
        return Math.max(latestTime, suspectTime);
    }

    void endChunk(boolean endsConnection) {
        if (connection == RowChunk.NO_CONNECTION) {
            return;
        }
        timesByConnection.put(connection, connectionTime);
        if (hasChunkRow) {
            connectionsWithRows.add(connection);
            creditsByConnection.remove(connection);
        }
        confirmSlowestTime();
        if (endsConnection) {
            timesByConnection.remove(connection);
            creditsByConnection.remove(connection);
            endedTime = connectionTime == Timestamps.BEGINNING ? endedTime : Math.min(endedTime, connectionTime);
        }
    }

    /** Counts the suspect rows that no other has followed, unless they are after {@code maxTime}. */
    void acceptSuspectRows(long maxTime) {
        if (suspectRowCount > 0 && suspectTime <= maxTime) {
            addRow(suspectTime, false);
        }
    }

    /**
     * Advances the connections that deliver only bad rows, and so are never idle. Call it before {@link #endInterval}. It uses the
     * time of the previous interval, so that a sender which the agent had blocked has continued since.
     *
     * @param drainedOffsets gives an offset after every byte that a connection had when the current interval began, or -1
     * @param parsedOffsets gives the offset after the last chunk of a connection
     */
    void creditParsedConnections(LongUnaryOperator drainedOffsets, LongUnaryOperator parsedOffsets) {
        timesByConnection.replaceAll((number, reached) -> {
            long drainedOffset = drainedOffsets.applyAsLong(number);
            if (drainedOffset >= 0 && !connectionsWithRows.contains(number)) {
                creditsByConnection.putIfAbsent(number, new Credit(previousIntervalTime, drainedOffset));
            }
            Credit credit = creditsByConnection.get(number);
            if (credit == null || parsedOffsets.applyAsLong(number) < credit.offset()) {
                return reached;
            }
            creditsByConnection.remove(number);
            return Math.max(reached, credit.time());
        });
    }

    /**
     * Ends an interval that began when the latest row had {@code time}. {@code isIdle} tells which connections were idle throughout.
     * If everything that has arrived {@code isParsed}, one that has had no valid row counts as idle too. */
    void endInterval(long time, LongPredicate isIdle, boolean isParsed, boolean hasWaitingConnection) {
        timesByConnection.replaceAll(
                (number, reached) -> isIdle.test(number) || (isParsed && !connectionsWithRows.contains(number))
                        ? Math.max(reached, time)
                        : reached);
        connectionsWithRows.clear();
        previousIntervalTime = time;
        if (!hasWaitingConnection) {
            waitingTime = Math.max(waitingTime, Math.min(time, endedTime));
        }
        endedTime = Timestamps.END;
        confirmSlowestTime();
    }

    void deferRows() {
        defersRows = true;
    }

    boolean defersRows() {
        return defersRows;
    }

    boolean hasSuspectRow() {
        return suspectRowCount > 0;
    }

    /** Records that the input has no further row. */
    void endInput() {
        confirmedTime = latestTime;
    }

    /** While every sender's connection is being parsed, a waiting one follows one of those. */
    private void confirmSlowestTime() {
        long slowestTime = timesByConnection.values().stream()
                .reduce(timesByConnection.size() < senderCount ? waitingTime : Timestamps.END, Math::min);
        confirmedTime = Math.max(confirmedTime, slowestTime);
    }
}
