package org.australis.lab.skywatch.report;

import java.util.Locale;

/** The part of a run in which a row is due. */
enum FaultPhase {
    /** The row's {@code max_delay} had expired when the fault began. */
    BEFORE_FAULT,
    DURING_FAULT,
    /** The fault had ended when the row was due. */
    AFTER_FAULT;

    String formatFigureName(String suffix) {
        return name().toLowerCase(Locale.ROOT) + "_" + suffix;
    }
}
