/** Session windows. */
package org.australis.engine.session;
