# A COMMIT failed with 57014, and was saved

**Shown by** `commit-reported-failed-but-saved`: at a busy gateway, psycopg's `commit()` raised a timeout, and the row was there.

**Found by** the review of 2ac506ec.

**Cause.** The Sync after the `COMMIT` waited for a core under a timeout of its own.

**Fix.** Flush, Close, and a Sync with nothing to commit wait for nothing. By reading, there were three more ways: `COMMIT` ran under the statement's checkpoint,
which could throw after the commit point, and now does not; a failure to clean up after a commit is only logged; an unexpected one once the commit was sent is 08007.
A session that is terminated between its `COMMIT` and the Sync is hung up on without an error.

**Test.** `MessageOrderTest.messagesThatRunNothingCannotTimeOutAtABusyGateway`, `noErrorFollowsACommitBeforeItsSync`.

**Cost.** A `COMMIT` does not give way to the same user's other statements while it computes, as an implicit one never did. Not measured.
