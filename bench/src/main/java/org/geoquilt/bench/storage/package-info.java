/** Times the storage layer alone, on one core. */
package org.geoquilt.bench.storage;
