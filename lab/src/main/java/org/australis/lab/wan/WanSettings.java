package org.australis.lab.wan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.australis.core.wire.Json;

/**
 * The content of {@code wan.json} in a cluster directory.
 *
 * @param uplinkBitsPerSecond what each region can send to, and receive from, all other regions together
 */
public record WanSettings(WanProfile profile, long uplinkBitsPerSecond, int controlPort) {
    public static final String FILE_NAME = "wan.json";

    public WanSettings {
        LinkConditions.checkBandwidth(uplinkBitsPerSecond);
    }

    public static WanSettings read(Path clusterDirectory) throws IOException {
        return Json.decode(Files.readAllBytes(clusterDirectory.resolve(FILE_NAME)), WanSettings.class);
    }

    public void write(Path clusterDirectory) throws IOException {
        Files.write(clusterDirectory.resolve(FILE_NAME), Json.encode(this));
    }
}
