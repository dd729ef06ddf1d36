# A timeout was reported as an invalid geometry

**Found by** an independent test of the core.

**How it showed.** A statement whose `statement_timeout` fell while well-known text was read failed with 22P02, and blamed a sound shape.

**Cause.** The build weaves a checkpoint into every loop, so any call can throw a stop. `WktReader.number` turned every error of the number's parser into its own.

**Fix.** A handler that draws a conclusion from an error first calls `SqlException.rethrowIfOfTheMoment`. All handlers of the woven packages were read. Four more took a stop for an answer, in `StoredValues`, `TimeLiterals`, `RegclassLiterals` and `ViewQuery`.
The others throw the error again, or only fall back to a slower way.

**Cost.** None.

**Test.** `StoppedParsingTest` failed without the fix. The four other handlers have no test.
