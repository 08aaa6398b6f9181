/** Feeds: the stable and tentative output of a fragment, its files and its messages. */
package org.australis.dataflow.feed;
