package org.australis.dataflow.input.committed;

import java.util.HashMap;
import java.util.Map;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;

/**
 * Spreads a node's concurrent reads from one member of another region over several connections. One connection moves a window per round
 * trip, and the kernel's socket buffers and congestion control limit that window even if the link's credit does not.
 */
final class ReadStripes {
    private static final int MAX_STRIPE_COUNT = 4;

    private record Stripe(String member, int index) {}

    private final Endpoint endpoint;
    private final Map<Session, Stripe> stripesBySession = new HashMap<>();
    private final Map<Stripe, Integer> sessionCountsByStripe = new HashMap<>();

    ReadStripes(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    /** Opens a session on the first connection with the fewest reads. The caller must pass it to {@link #closeSession}. */
    Session openSession(String member, SessionHandler handler) {
        int stripeCount = endpoint.config().findRegion(member).equals(endpoint.region()) ? 1 : MAX_STRIPE_COUNT;
        Stripe stripe = new Stripe(member, 0);
        for (int index = 1; index < stripeCount; index++) {
            Stripe other = new Stripe(member, index);
            stripe = countSessions(other) < countSessions(stripe) ? other : stripe;
        }
        Session session =
                endpoint.messenger().connectStripe(member, Service.INPUT, TrafficClass.BULK, stripe.index(), handler);
        stripesBySession.put(session, stripe);
        sessionCountsByStripe.merge(stripe, 1, Integer::sum);
        return session;
    }

    void closeSession(Session session) {
        session.close();
        sessionCountsByStripe.computeIfPresent(
                stripesBySession.remove(session), (_, count) -> count == 1 ? null : count - 1);
    }

    private int countSessions(Stripe stripe) {
        return sessionCountsByStripe.getOrDefault(stripe, 0);
    }
}
