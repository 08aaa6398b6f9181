package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedMethod;
import jdk.jfr.consumer.RecordingFile;
import org.australis.client.AustralisClient;
import org.australis.client.lifecycle.AlertOptions;
import org.australis.client.lifecycle.AlertSubscriber;
import org.australis.runtime.ClusterDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ChangeDispatcherTest extends SingleNodeFixture {
    private static final String FILE_CLASS = "org.australis.client.lifecycle.BlockingFile";

    /** Stream 2 is silent, so the row is tentative. */
    @Test
    void theStateIsSyncedBeforeATentativeAlertIsPrinted() throws Exception {
        createTable("synced", 1, 2);
        Path stateFile = directory.resolve("synced.state");
        Path eventFile = directory.resolve("synced.jfr");
        runCommand("ingest", "synced", writeFile("1,1,10"), "--until", formatTime(2))
                .assertSuccess();
        try (Recording recording = new Recording();
                AustralisClient client = AustralisClient.connect(new ClusterDirectory(directory), "r01");
                AlertSubscriber subscriber = new AlertSubscriber(
                        client, "synced_rows", AlertOptions.DEFAULT.withStateFile(stateFile), _ -> {})) {
            recording.enable("jdk.MethodTrace").with("filter", FILE_CLASS + "::append;" + FILE_CLASS + "::sync");
            recording.start();
            ChangeDispatcher.ChangePrinter printer = changes -> {
                assertThat(changes.getFirst().stable()).isFalse();
                recording.dump(eventFile);
                throw new IOException("printed");
            };
            assertThatThrownBy(new ChangeDispatcher(subscriber, printer, null)::dispatchAll)
                    .hasMessage("printed");
        }

        assertThat(RecordingFile.readAllEvents(eventFile).stream()
                        .filter(event -> event.getEventType().getName().equals("jdk.MethodTrace"))
                        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                        .map(event -> event.<RecordedMethod>getValue("method").getName()))
                .contains("append")
                .endsWith("sync");
    }
}
