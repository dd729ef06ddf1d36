# A loader wrote what a group's policy reads

**Found by** an independent test of the first fixes of rights.

**How it showed.** A group owned the protected table, and an administrator the table of wardens. A loader added himself to the latter.

**Cause.** A policy guarded only the tables of its own owner, so that no stranger could stop a feed.

**Fix.** It now guards all that it reads, unless its table lies in a stranger's own schema. There the old rule stays.

**Test.** `ProtectedObjectsTest.aLoaderCannotWriteWhatAGroupsPolicyReads` got no error on release 0.3.

**Cost.** Whoever may create tables in `public` can make loaders need a grant on a table.
