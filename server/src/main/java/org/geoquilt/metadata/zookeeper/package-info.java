/**
 * The replicated store under the catalog: ZooKeeper's client, its embedded server, and the rule
 * that keeps a server with an old or empty disk from voting.
 */
package org.geoquilt.metadata.zookeeper;
