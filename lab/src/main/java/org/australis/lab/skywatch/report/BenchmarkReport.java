package org.australis.lab.skywatch.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.australis.core.wire.Json;
import org.jspecify.annotations.Nullable;

/** The outcome of a run: named figures, and the failures that make the command exit with an error. */
public final class BenchmarkReport {
    private static final int MAX_PRINTED_FAILURES = 20;

    /** {@code value} is null if the run has no such figure. */
    private record Figure(String name, @Nullable Object value, String goal) {}

    private final List<Figure> figures = new ArrayList<>();
    private final List<String> gateFailures = new ArrayList<>();
    private final List<String> brokenPromises = new ArrayList<>();
    private final List<String> violationSummary = new ArrayList<>();
    private String timeline = "";

    void addFigure(String name, @Nullable Object value) {
        addFigure(name, value, "");
    }

    /** Doubles are rounded to three decimals, and one that is not finite means that there is no such figure. */
    void addFigure(String name, @Nullable Object value, String goal) {
        Object rounded = value;
        if (value instanceof Double number) {
            rounded = Double.isFinite(number) ? Math.rint(number * 1000) / 1000 : null;
        }
        figures.add(new Figure(name, rounded, goal));
    }

    /** Adds a count of events, each of which breaks a promise. {@code complaint} follows the count in the message. */
    void addForbiddenCount(String name, long count, String complaint) {
        addFigure(name, count, "0");
        if (count > 0) {
            addBrokenPromise(count + " " + complaint);
        }
    }

    void addGateFailures(List<String> descriptions) {
        gateFailures.addAll(descriptions);
    }

    void addBrokenPromise(String description) {
        brokenPromises.add(description);
    }

    void setDiagnostics(String timeline, List<String> violationSummary) {
        this.timeline = timeline;
        this.violationSummary.addAll(violationSummary);
    }

    public List<String> listGateFailures() {
        return List.copyOf(gateFailures);
    }

    public List<String> listBrokenPromises() {
        return List.copyOf(brokenPromises);
    }

    public boolean hasPassed() {
        return gateFailures.isEmpty() && brokenPromises.isEmpty();
    }

    /** Returns a figure's value as text, or "n/a". */
    public String formatFigure(String name) {
        return figures.stream()
                .filter(figure -> figure.name().equals(name) && figure.value() != null)
                .map(figure -> String.valueOf(figure.value()))
                .findFirst()
                .orElse("n/a");
    }

    public String formatText() {
        StringBuilder text =
                new StringBuilder(timeline.isEmpty() ? "" : "Alert latency by due time\n" + timeline + "\n");
        for (Figure figure : figures) {
            String goal = figure.goal().isEmpty() ? "" : "  goal: " + figure.goal();
            text.append(String.format(Locale.ROOT, "%-42s %14s%s%n", figure.name(), formatFigure(figure.name()), goal));
        }
        appendSection(text, "Rows that were late or wrong", violationSummary, Integer.MAX_VALUE);
        appendSection(text, "GATE FAILED", gateFailures, MAX_PRINTED_FAILURES);
        appendSection(text, "BROKEN PROMISES", brokenPromises, MAX_PRINTED_FAILURES);
        return text.append(hasPassed() ? "\nPASSED: the gate and every promise\n" : "")
                .toString();
    }

    private static void appendSection(StringBuilder text, String title, List<String> lines, int maxLineCount) {
        if (!lines.isEmpty()) {
            text.append('\n').append(title).append('\n');
            lines.stream()
                    .limit(maxLineCount)
                    .forEach(line -> text.append("  ").append(line).append('\n'));
            text.append(lines.size() > maxLineCount ? "  and " + (lines.size() - maxLineCount) + " more\n" : "");
        }
    }

    public void writeJson(Path file) throws IOException {
        ObjectNode json = Json.MAPPER.createObjectNode();
        json.put("passed", hasPassed()).put("gate_passed", gateFailures.isEmpty());
        figures.forEach(figure -> json.putPOJO(figure.name(), figure.value()));
        json.putPOJO("gate_failures", gateFailures)
                .putPOJO("broken_promises", brokenPromises)
                .putPOJO("violations", violationSummary);
        Files.writeString(file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(json) + "\n");
    }
}
