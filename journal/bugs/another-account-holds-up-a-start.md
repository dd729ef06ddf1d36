# Another account on the machine could hold up `up`

**Shown by** reading, and a test: a process of the account `nobody` with a node's mark was taken for that node, which `up` then would not start. And everybody could read the cluster's `lock`, and so take a shared lock on it.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** Neither the file's mode nor the process's account was looked at.

**Fix.** The file is its owner's alone. A node's process belongs to this account, the directory's owner or root.

**Test.** `NodeProcessesTest`, as root; `TlsTest.secretsAreTheirOwnersAlone`.

**Cost.** None.
