# The order of a view's rows told their places

**Found by** an independent test of rights.

**How it showed.** Rows came in the order of their true places from a view whose place column was not granted, and a blurring view's `LIMIT` took the first by place.

**Cause.** The sort was left out if the view had the place column at all, and it lay above the `LIMIT`. A recursion in a view numbered its rows as they arrived.

**Fix.** Only a readable column counts as showing the place. A `LIMIT` and a recursion in such a view go by the order of loading.

**Test.** The first four rows of `HiddenOrderTest` failed without the fix.

**Cost.** Such a `LIMIT` reads all its input.
