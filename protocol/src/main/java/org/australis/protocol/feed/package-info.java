/** Feeds: the stable and tentative output of a fragment, and its transfer to consumers. */
package org.australis.protocol.feed;
