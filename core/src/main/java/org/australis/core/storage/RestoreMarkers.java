package org.australis.core.storage;

import java.util.List;
import org.australis.core.io.Storage;

/** One empty file for each time that a data directory was copied or restored. The node or an operator creates it before the start. */
public final class RestoreMarkers {
    public static final String DIRECTORY = "restores";

    private RestoreMarkers() {}

    public static List<String> listMarkers(Storage storage) {
        return storage.list(DIRECTORY);
    }
}
