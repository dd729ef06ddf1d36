/**
 * Loads files atomically, in one transaction or from many writers. Each row is checked here by the
 * gateway's own rules before it is sent, so that a bad one can be named by its place in its file,
 * or set aside.
 */
package org.geoquilt.client.load;
