/** A result as CSV or GeoJSON, the same from the console as from the command line. */
package org.geoquilt.data.format.export;
