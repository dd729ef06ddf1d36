/**
 * The operators of INSERT, UPDATE and DELETE. A task that writes changes nothing that anybody can
 * see: it leaves sorted rows on its worker, and they count only if the gateway uses its receipt.
 */
package org.geoquilt.operator.write;
