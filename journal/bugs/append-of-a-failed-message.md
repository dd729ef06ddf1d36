# A message failed, and its system.append was committed

**Shown by** `failed-command-has-written`: `CALL system.append(...); SELECT 1/0` gave 22012, and the rows had moved.

**Found by** the review of 2ac506ec.

**Cause.** The procedure committed at once, and looked only at the statements before it.

**Fix.** It commits when its transaction ends, and a statement in between is refused with 25001, in a pipeline too.

**Test.** `CommitAnswersTest.anAppendIsNotCommittedByAMessageThatFails`.

**Cost.** What followed it in one message must now be sent by itself.

**Attacked.** `DISCARD ALL; SELECT 1/0` was a sibling: it failed, and the temporary tables were gone. A statement after `DISCARD ALL` in one message is now refused with 25001, as in PostgreSQL (`CommitAnswersTest.aMessageThatFailsHasDiscardedNothing`).
