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
    private static final Pattern LINE = Pattern.compile("\\[(\\d+)ms\\].* Pause .*->(\\d+)M\\(\\d+M\\) ([0-9.]+)ms");

    /** Reads the log of a node's latest process. */
    static List<GcPause> readLog(Path file) throws IOException {
        List<GcPause> pauses = new ArrayList<>();
        for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
            Matcher matcher = LINE.matcher(line);
            if (matcher.matches()) {
                pauses.add(new GcPause(
                        Long.parseLong(matcher.group(1)) * Timestamps.MILLISECOND,
                        line.contains("Pause Full"),
                        Integer.parseInt(matcher.group(2)),
                        Double.parseDouble(matcher.group(3))));
            }
        }
        return pauses;
    }
}
