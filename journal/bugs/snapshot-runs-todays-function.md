# A named snapshot ran today's function

**Found by** an independent test of history.

**How it showed.** After a function was replaced, a view gave rows under `geoquilt.as_of` that it had at no version.

**Cause.** Every earlier function got today's body, because a view may hide places by a function.

**Fix.** The past has its own bodies. A view that would lend its owner's rights to a replaced body fails with 42501, as a replaced view does. Policies are today's, with today's functions.

**Test.** `PastRightsTest.testViewCallsAReplacedFunctionOnlyForItsOwner` got rows, and no error, without the fix.

**Cost.** None was measured or is expected.
