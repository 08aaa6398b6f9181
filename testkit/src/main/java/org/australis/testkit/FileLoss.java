package org.australis.testkit;

import org.australis.core.io.Storage;

/** Kinds of damage after which a file has no evidence of having been synced. */
public enum FileLoss {
    DELETED,
    TRUNCATED_TO_0_BYTES,
    TRUNCATED_TO_8_BYTES,
    FIRST_SECTOR_ZEROED;

    private static final int SECTOR_BYTES = 512;

    public void applyTo(Storage storage, String path) {
        Storage.File file = storage.open(path);
        switch (this) {
            case DELETED -> storage.delete(path);
            case TRUNCATED_TO_0_BYTES -> file.truncate(0);
            case TRUNCATED_TO_8_BYTES -> file.truncate(8);
            case FIRST_SECTOR_ZEROED -> file.overwrite(0, new byte[(int) Math.min(SECTOR_BYTES, file.size())]);
        }
        file.close();
    }
}
