/** Posts alert changes to an HTTP receiver. See docs/astronomers/alerts.md. */
package org.australis.connectors.webhook;
