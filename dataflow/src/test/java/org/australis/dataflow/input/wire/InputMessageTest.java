package org.australis.dataflow.input.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.junit.jupiter.api.Test;

class InputMessageTest {
    @Test
    void readerIgnoresAppendedFields() {
        InputMessage message = new InputMessage.Trimmed(42, true);
        WireWriter writer = new WireWriter();
        message.write(writer);
        writer.writeString("a field of a later release");
        assertThat(InputMessage.read(new WireReader(writer.toByteArray()))).isEqualTo(message);
    }

    @Test
    void readerIgnoresUnknownTypes() {
        assertThat(InputMessage.read(new WireReader(new byte[] {1, 100, 7}))).isNull();
        assertThat(InputRequest.read(new WireReader(new byte[] {1, 100, 7}))).isNull();
    }

    @Test
    void readerRefusesAnotherVersion() {
        assertThatThrownBy(() -> InputMessage.read(new WireReader(new byte[] {2, 4})))
                .hasMessageContaining("version 2");
    }
}
