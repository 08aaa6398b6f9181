package org.australis.lab.skywatch.traffic;

import java.util.SplittableRandom;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;

/** Collects the detections of one site in one tick. */
final class DetectionBuilder {
    private final BatchBuilder builder;
    private final int site;
    private final int firstStream;

    DetectionBuilder(int site, int beamsPerSite, int initialCapacity) {
        this.builder = new BatchBuilder(TrafficSchemas.DETECTIONS, initialCapacity);
        this.site = site;
        firstStream = site * beamsPerSite;
    }

    /** Appends a detection at a random position in {@code cell}. */
    void appendInCell(SplittableRandom random, long time, int beam, int cell, double dm, double snr) {
        double ra = Distributions.drawRightAscension(random, cell);
        double declination = Distributions.drawDeclination(random, cell);
        appendRow(time, beam, cell, ra, declination, dm, snr, Distributions.drawWidth(random));
    }

    void appendRow(long time, int beam, int cell, double ra, double declination, double dm, double snr, double width) {
        builder.getColumn(0).appendLong(time);
        builder.getColumn(1).appendInt(firstStream + beam);
        builder.getColumn(2).appendInt(site);
        builder.getColumn(3).appendInt(cell);
        builder.getColumn(4).appendDouble(ra);
        builder.getColumn(5).appendDouble(declination);
        builder.getColumn(6).appendDouble(dm);
        builder.getColumn(7).appendDouble(snr);
        builder.getColumn(8).appendDouble(width);
        builder.endRow(time);
    }

    Batch build() {
        return builder.rowCount() == 0 ? Batch.EMPTY : builder.buildWithTimeColumn(0);
    }
}
