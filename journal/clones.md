# Moves and clones

**Problem.** A copy of a running cluster's directories could destroy the original's rows. Its catalog has the workers' addresses and incarnations and gives out
the same part ids, so [the workers' fence](bugs/copy-of-a-cluster-harms-the-original.md) served it. An expected failure in `CopiedClusterTest` showed that.
No stored token can help, since the copy has every token. Only the place differs.

**Decision.** Each coordinator records its advertised address and its directory. Elsewhere it refuses to start until it is told `--move` or `--clone` (`RelocationGuard`).

| who is copied | what keeps it from the original |
|---|---|
| a coordinator | its recorded location. At every start it also asks whether it still answers at the recorded address, which catches a false `--move` and a cloned machine that binds `0.0.0.0` |
| a coordinator of a clone whose list still names the original's | the clone's identity: the copies count as of different clusters |
| a worker or gateway that is given the original's coordinators | `NamesakeGuard`: a directory that has run before does not replace a node that is alive elsewhere. With `--clone` it refuses a catalog that is no clone |
| the original's worker, if it reaches the clone's coordinators | the identity again: it joins a clone only with `--clone` |
| the directory of `up` | `reset-password`, `restore`, `restart` and `status` would have used the original's ports and secret, so they refuse too. `down` never read `pid` files: it finds processes by the directory on their command line |

## Where a clone is made

1. *Online, by a transaction after the quorum has formed.* Thought through, and dropped. The clone's gateways connect as soon as ZooKeeper serves, and could read the
   original's addresses first. A coordinator whose list still named the original's would have erased the addresses **in the original**. And three coordinators must do it once
   between them, or the last one erases members that have just joined.
2. *Online, on a private client port, and then a restart.* It closes the first hole alone, for a second round of voting.
3. *As a forced recovery.* Its token tells histories apart already, but in the wrong direction: the original would take itself for given up.
4. *A new cluster id.* Every segment carries the id, so all would be rewritten.
5. **Offline, by each coordinator alone, before it serves** (`CatalogClone`, `ZooKeeperDirectory.rewrite`). Chosen. The edit depends only on the tree and the new list of
   coordinators, and keeps the copy's position. So copies that were equal stay equal; a copy that was behind gets the leader's whole tree, since the leader has no log from before the edit.

The edit blanks each member's address and incarnation, deletes the original's ephemeral entries, skips 100 million ids, and adds a mark to the identity. The skip is for
workers that `cp` reached after the coordinators: they hold parts that the clone's catalog never gave out, and would otherwise refuse it.

## Directories of earlier releases

They have no record, but the catalog has the address at which each coordinator last joined. To refuse on that alone would break an upgrade that comes with new ports, which
needed no option. So if *every* coordinator's address has changed, it starts and forgets the members' addresses: then it can neither join the original's ensemble nor call its workers.
If only its own has changed, it refuses, since it would join the original. With the same addresses it cannot bind its ports; `up` sees that before it starts a worker.

The first version of that edit dropped the table of sessions and kept their entries. The leader then deleted those from its own tree alone, and the migration of three
copies never got through. `UpgradeTest` found it; sessions that own entries now stay.

## Why workers record no location

They may change address and directory freely, and an old disk is safe on any worker. The one harm is that a copy displaces the running node, and the catalog shows that directly.
A copy that joins while its original is stopped is that worker with an old disk.

## Not covered

- A copy of whole machines at the same addresses, in a network from which it reaches the original's workers.
- A gateway that starts alone on [a copy of a ZooKeeper that the operator runs](bugs/copy-of-an-external-zookeeper.md).
- A false `--move` of a minority of the coordinators, in place of stopped ones. That is an old disk, and is treated as one. A majority [is refused](bugs/false-move-harms-the-original.md). If all have moved, [the members' addresses are forgotten](third-attack.md).

**Cost.** One call at each start of a coordinator, and one small read with each look at the lineage. Neither was measured.

**Tests.** `CopiedClusterTest` and `CopiedDirectoryTest`.
