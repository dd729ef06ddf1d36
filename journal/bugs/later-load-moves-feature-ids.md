# A later load put features' own ids into another column

**How it showed.** The first load found a property `id` that differed from a feature's own, and so put the own ids into `feature_id`. A later file without such a property put them into `id`.

**Cause.** `FeatureMembers` chose from the files of one load, and the table did not say what its columns had been made for.

**Fix.** Such a column gets the comment `Loaded from the field: a feature's own id`, and later loads follow it, as they follow the other comments of that kind.
The column's name alone would not do: `feature_id` may as well be an ordinary property that a later file lacks.

**Test.** `FileLayoutsTest.testLaterLoadPutsFeatureIdsWhereTheFirstDid` failed without the fix. `testColumnOfAPropertyNeverTakesFeatureIds` holds the other case.

**Left.** A table of an earlier release has no such comment until its owner adds it. If the first load put the own ids into `id`, and a later one has a differing property, that load adds `feature_id`, and says so.
