package org.australis.cli;

import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Stream;

/** Prints rows in left-aligned columns. */
final class TextTable {
    private static final int COLUMN_GAP = 2;

    private TextTable() {}

    static void printTable(PrintWriter output, List<String> header, List<List<String>> rows) {
        List<List<String>> lines =
                Stream.concat(Stream.of(header), rows.stream()).toList();
        int[] widths = new int[header.size()];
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
