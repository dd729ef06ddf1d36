/** Writes the result of a query as it arrives, holding only a bounded number of its rows. */
package org.geoquilt.client.export;
