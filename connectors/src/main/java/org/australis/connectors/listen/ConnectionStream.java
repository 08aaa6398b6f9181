package org.australis.connectors.listen;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/**
 * The bytes of a connection. It fails if they end within a line, whose last value may be cut short, and if they are an HTTP
 * request, which any web page can send to a loopback port.
 */
final class ConnectionStream extends FilterInputStream {
    private static final Pattern HTTP_REQUEST = Pattern.compile("(?:GET|HEAD|POST|PUT|OPTIONS) /");
    private static final int HEAD_LENGTH = "OPTIONS /".length();

    private String head = "";
    private byte lastByte = '\n';

    ConnectionStream(InputStream stream) {
        super(stream);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = in.read(buffer, offset, length);
        if (count > 0) {
            lastByte = buffer[offset + count - 1];
            head += new String(
                    buffer, offset, Math.min(count, HEAD_LENGTH - head.length()), StandardCharsets.ISO_8859_1);
            if (HTTP_REQUEST.matcher(head).lookingAt()) {
                throw new ProtocolException("expected lines of text, but found an HTTP request");
            }
        } else if (count < 0 && lastByte != '\n' && lastByte != '\r') {
            throw new IOException("the last line has no line terminator, so it may be incomplete and is not read");
        }
        return count;
    }
}
