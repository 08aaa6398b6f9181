package org.australis.lab.skywatch.run;

import java.util.Locale;

/** How the sites cut their rows into segments. The rows are the same. */
public enum Boundaries {
    /** Each site sends one segment per tick for all of its streams. */
    ALIGNED,
    /** Each stream sends its own segments: see {@link StreamCutter}. */
    INDEPENDENT;

    public String formatName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
