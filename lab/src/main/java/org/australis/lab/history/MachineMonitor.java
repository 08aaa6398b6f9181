package org.australis.lab.history;

import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Collects what can explain a missed time bound: event-loop stalls, CPU load and late sources. Thread-safe. */
final class MachineMonitor {
    private static final Pattern STALL_LINE = Pattern.compile(
            "^(\\d{4}-[\\d-]+T[\\d:.]+(?:Z|[+-][\\d:]+)) .* stalled for (\\d+) ms.*$", Pattern.MULTILINE);
    private static final int MAX_LISTED_STALL_COUNT = 3;

    /** A node logs a stall when it has ended. */
    private record Stall(long end, long duration, String logLine) {}

    private final InputLog input;
    private final Instant origin;
    private final Map<Path, Long> logOffsets = new HashMap<>();
    private final List<Stall> stalls = new ArrayList<>();
    /** The machine's CPU load since the previous sample, by elapsed time. */
    private final NavigableMap<Long, Double> cpuLoads = new TreeMap<>();

    /** {@code origin} is the wall-clock time of the elapsed time 0. */
    MachineMonitor(List<Path> logFiles, InputLog input, Instant origin) {
        this.input = input;
        this.origin = origin;
        logFiles.forEach(file -> logOffsets.put(file, 0L));
    }

    /** Samples the CPU load, and reads the new complete lines of each log. */
    synchronized void collectSample(long elapsed) throws IOException {
        cpuLoads.put(
                elapsed,
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad());
        for (Map.Entry<Path, Long> logOffset : logOffsets.entrySet()) {
            try (InputStream stream = Files.newInputStream(logOffset.getKey())) {
                stream.skipNBytes(logOffset.getValue());
                String text = new String(stream.readAllBytes(), StandardCharsets.ISO_8859_1);
                int length = text.lastIndexOf('\n') + 1;
                logOffset.setValue(logOffset.getValue() + length);
                for (Matcher match = STALL_LINE.matcher(text).region(0, length); match.find(); ) {
                    long end = Duration.between(origin, Instant.parse(match.group(1)))
                            .toNanos();
                    stalls.add(new Stall(end, Long.parseLong(match.group(2)) * MILLISECOND, match.group()));
                }
            }
        }
    }

    synchronized String describeConditions(Violation violation) {
        long from = violation.from() - SECOND;
        long to = violation.to();
        List<Stall> overlapping = stalls.stream()
                .filter(stall -> stall.end() >= from && stall.end() - stall.duration() <= to)
                .sorted(Comparator.comparingLong(Stall::duration).reversed())
                .toList();
        double cpuLoad = cpuLoads.subMap(violation.from(), to + SECOND).values().stream()
                .mapToDouble(Double::doubleValue)
                .average()
                .orElse(Double.NaN);
        return "from " + origin.plusNanos(violation.from()).truncatedTo(ChronoUnit.MILLIS)
                + (Double.isNaN(cpuLoad) ? "" : ", machine CPU " + Math.round(100 * cpuLoad) + "%")
                + ", load generator delay " + Workload.formatElapsed(input.computeMaxSendDelay(from, to)) + ", "
                + overlapping.size() + " event-loop stalls "
                + overlapping.stream()
                        .limit(MAX_LISTED_STALL_COUNT)
                        .map(Stall::logLine)
                        .toList();
    }
}
