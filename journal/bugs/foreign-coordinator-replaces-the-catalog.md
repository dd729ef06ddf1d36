# A copy of the catalog was overwritten by one from another history

**Shown by** three cases. `foreign-coordinator-replaces-the-catalog`: one coordinator started on another cluster's directory, and both sound copies became that cluster's.
`given-up-coordinator-undoes-later-loads`: a coordinator returned after a forced recovery, won the next election, and undid the loads since.
`restored-newest-directories-are-overwritten`: two directories were restored as the error advised, and the third, old one overwrote them.

**Found by** the review of 2ac506ec.

**Cause.** `RejoinRule` and ZooKeeper's election compare positions in the log. Between two histories those mean nothing: the one that has seen more elections wins.

**Fix.** Each coordinator reports its copy's `CopyHistory`: the cluster, a token for each forced recovery, the version and the list of starts. Two lists of starts say up to
which version two copies agree. `HistoryRule` compares them before anybody votes:

| a copy | what happens |
|---|---|
| is of another cluster than a quorum | it stays as it is, its coordinator exits, and the others go on |
| was given up by a forced recovery, or has no commit that the best copy lacks, but its log does not lead there | it is moved to `zookeeper/superseded-N`, and its coordinator joins empty |
| has commits that another lacks, and the other way round | nobody votes, and an operator chooses |
| has commits that a running quorum lacks | it stays as it is, and its coordinator exits |

A server that was only paused or cut off still votes. So each also asks the winner of every election for its history, and follows it only if that has all its own commits.
One that learns so that it was given up withdraws, and begins again as if it had just started.

A log may end with one version that was only proposed, and it would be wrong to bring that back. So the last version counts as committed only if a start follows it, a quorum has
logged it, or the node's lineage file or a coordinator's pin names it, which takes about a second. If none of these holds, it yields to a copy that is ahead, and is kept in `superseded-N`.
Changes of users make no version, so a history that differs only by those is not told apart.

**Test.** `CatalogForksTest`, with real servers. `HistoryRuleTest` runs a model with old, empty and foreign disks, pauses, uncommitted proposals and forced recoveries, for three and five coordinators.

**Cost.** One call from each follower in an election; not measured. The call `gate/Report` has changed, so coordinators of earlier builds and of this one take each other for down: stop them all to upgrade.
`Identity` has a new field. A directory `superseded-N` is never deleted.

**Attacked.** Someone who did not write the fix killed all three coordinators three times under writes: each start succeeded, no copy was superseded, and no acknowledged row was lost. Another found that [a recovery that was only proposed counted as made](proposed-recovery-undoes-later-loads.md).
With five coordinators under loads, 18 rounds of cuts, kills, pauses, and empty, full and read-only disks lost none of 2,899 loads and superseded no copy.
