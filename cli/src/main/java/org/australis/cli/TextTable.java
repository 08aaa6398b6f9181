package org.australis.cli;

import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Stream;

/** Prints rows in left-aligned columns. */
final class TextTable {
    private static final int COLUMN_GAP = 2;

    private TextTable() {}

    static void printTable(PrintWriter output, List<String> header, List<List<String>> rows) {
        printLines(output, Stream.concat(Stream.of(header), rows.stream()).toList(), new int[header.size()]);
    }

    /** Prints one part of a table. It raises {@code widths}, which the parts share, to those of {@code lines}. */
    static void printLines(PrintWriter output, List<List<String>> lines, int[] widths) {
        for (List<String> line : lines) {
            for (int column = 0; column < widths.length; column++) {
                widths[column] = Math.max(widths[column], line.get(column).length());
            }
        }
        for (List<String> line : lines) {
            StringBuilder text = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                text.append(line.get(column))
                        .repeat(' ', widths[column] - line.get(column).length() + COLUMN_GAP);
            }
            output.println(text.toString().stripTrailing());
        }
    }
}
