# A power loss emptied the authority's certificate

**Shown by** the case `power-loss-empties-the-authority`: no node started again, though a load had been acknowledged.

**Found by** an independent test of power loss and full disks.

**Cause.** `ca.crt` was written in place and never synced. `Secrets.save` synced its files, but not their names.

**Fix.** `DurableFiles.replace` writes, syncs and renames a file, and syncs every directory on its path, since those may be new too. Certificates, passwords, `env` and `cluster.properties` all use it.
A cluster of `up` whose copy is already empty gets it back from the authority's own file.

**Test.** `CertificateAuthorityTest`, which sees writes and syncs through the Flight Recorder. Without the fix, files were left unsynced and the empty certificate stayed empty.

**Cost.** A few more syncs in each `up`.
