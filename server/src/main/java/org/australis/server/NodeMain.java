package org.australis.server;

/** The process of one node: {@code NodeMain --cluster DIRECTORY --name NODE}. */
public final class NodeMain {
    private NodeMain() {}

    public static void main(String[] arguments) {
        throw new UnsupportedOperationException();
    }
}
