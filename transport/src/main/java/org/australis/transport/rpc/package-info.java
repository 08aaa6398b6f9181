/** Request and response calls with JSON bodies, for the control plane. */
package org.australis.transport.rpc;
