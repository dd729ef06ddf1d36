# A full worker threw each new copy for its rim away

**How it showed.** A worker that was a minute behind its queries copied the same 5 MB from its neighbour nine times, and its rim did not grow. Meanwhile its tasks sent remote probes, which kept it full.
On 400 machines the full group sent 3 to 8 probes for each task of a chain, where the others sent 0.2. This may have been the cause, but those logs cannot show it.

**Cause.** A copy is made at the version of the newest task. The rim's other keys are checked ahead, against every change that the worker has heard of. To make the two fit, the copy lost the keys that any change in between had touched.
A late load touches all of them, and so does a change that has been forgotten. The further a worker was behind, the likelier that was.

**Fix.** The other keys go back to the copy's version, of which they are just as true. The next task fetches the changes as usual. No answer was ever wrong.

**Test.** `TableRimTest.testCopyIsKeptThoughALaterChangeHasTouchedItsKeys` failed before the fix.
