package org.australis.client;

import java.util.Iterator;
import org.australis.client.subscriber.QueryEvent;
import org.australis.protocol.admin.AdminMethods;

/** A blocking iterator of a query's events. */
public final class Subscriber implements Iterator<QueryEvent>, AutoCloseable {
    Subscriber() {}

    public AdminMethods.QueryDescription getQuery() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean hasNext() {
        throw new UnsupportedOperationException();
    }

    @Override
    public QueryEvent next() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
