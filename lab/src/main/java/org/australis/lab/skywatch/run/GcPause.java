package org.australis.lab.skywatch.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.core.time.Timestamps;

/** One garbage collection of a node. {@code time} is in wall-clock nanoseconds. */
public record GcPause(long time, boolean isFull, int heapAfterMebibytes, double pauseMillis) {
    private static final Pattern COLLECTION_LINE =
            Pattern.compile("\\[(\\d+)ms\\].*->(\\d+)M\\(\\d+[M%]\\) [0-9.]+m?s");

    /** ZGC logs the pauses of a collection, and the threads that have waited for it, before the collection itself. */
    private static final Pattern PAUSE_LINE = Pattern.compile(".* (?:Pause|Stall) .* ([0-9.]+)ms");

    /** Reads the log of a node's latest process. {@code pauseMillis} is the longest pause of each collection. */
    static List<GcPause> readLog(Path file) throws IOException {
        List<GcPause> pauses = new ArrayList<>();
        double pauseMillis = 0;
        for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
            Matcher pause = PAUSE_LINE.matcher(line);
            if (pause.matches()) {
                pauseMillis = Math.max(pauseMillis, Double.parseDouble(pause.group(1)));
            }
            Matcher collection = COLLECTION_LINE.matcher(line);
            if (collection.matches() && !line.contains(" Generation ")) {
                pauses.add(new GcPause(
                        Long.parseLong(collection.group(1)) * Timestamps.MILLISECOND,
                        line.contains("Pause Full") || line.contains("Major Collection"),
                        Integer.parseInt(collection.group(2)),
                        pauseMillis));
                pauseMillis = 0;
            }
        }
        return pauses;
    }
}
