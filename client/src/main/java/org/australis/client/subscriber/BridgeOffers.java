package org.australis.client.subscriber;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.session.BridgeOffer;
import org.australis.protocol.session.Messenger;

/** A subscriber may be the only process that reaches both sides of a split. Its offers let a replica get both sides' input. */
final class BridgeOffers {
    private final Messenger messenger;
    private final Map<String, BridgeOffer> offersByNode = new TreeMap<>();

    BridgeOffers(Messenger messenger) {
        this.messenger = messenger;
    }

    void updateOffers(AdminMethods.QueryDescription query) {
        closeOffersExcept(query.bridgedNodes());
        for (String node : query.bridgedNodes()) {

            offersByNode.computeIfAbsent(node, _ -> new BridgeOffer(messenger, node));
        }
    }

    void close() {
        closeOffersExcept(List.of());
    }

    private void closeOffersExcept(List<String> nodeNames) {
        offersByNode.forEach((node, offer) -> {
            if (!nodeNames.contains(node)) {
                offer.close();
            }
        });
        offersByNode.keySet().retainAll(nodeNames);
    }
}
