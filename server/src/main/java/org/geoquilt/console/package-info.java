/**
 * The web page that every gateway serves, and the requests behind it.
 *
 * <p>Every request is a session of its own, so nothing outlives it. Names and values from tables
 * reach the page only as data, and reach SQL only quoted. Only the console's own page can make a
 * browser call {@code /api}. Nothing is computed until a browser asks.
 */
package org.geoquilt.console;
