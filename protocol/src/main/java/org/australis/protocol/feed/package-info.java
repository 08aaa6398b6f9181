/** The state of a feed and its missing input, as events and statuses report them. */
package org.australis.protocol.feed;
