# A condition that fails on visible rows told where hidden rows lie

**Found by** a first attempt to hide [the width of hidden shapes](pruning-told-the-width-of-hidden-shapes.md), which made `HiddenRowsTest` fail. Its hidden rows lie far from the others, where pruning had covered this up.

**How it showed.** Under a policy, this failed if a hidden shape lay at the point, and gave 0 if none did:

    SELECT count(*) FROM nests WHERE ST_Intersects(geom, ST_Point(40, 40.5, 4326)) AND 1 / (id - id) = 0;

**Cause.** A join spares its scan the groups of rows whose common box meets nothing. That box counts hidden rows, so they decided whether the filter met their visible neighbours. Only the tiles near the window were asked, so the table needed visible rows there, or one wide shape.
An edge spares the edges before it in the same way. `EagerErrors` covered a table's expressions only if another table was concealed.

**Fix.** If a join has a concealed table, `EagerErrors` first runs each beginning of its pipeline whose last step may fail. An error then shows wherever its row lies.
So that a map's view does not read the whole table, `WindowsBeforeErrors` moves such terms behind a constant window, where they meet only the rows that match.

| option | why not |
|---|---|
| No pruning by hidden shapes if anything may fail | It was built first. It hid the width, showed this leak for every table, and sent each map view with a `LIKE` to all workers |
| No runtime filters under a policy | Five kinds of them would each have to ask, and the pruning would remain |
| All such terms after all joins | A selective filter would no longer spare a join of the whole map |

**Test.** Seven of the nine cases of `HiddenBoxesTest` failed without the fix. Afterwards, 252 further statements on points and shapes, with failing filters, outputs, keys and operands, ended alike whether a hidden row lay in their way or not.

**Cost.** It was not timed. Comparisons, `IN` and `BETWEEN` cannot fail and cost nothing. With another condition and no window, a concealed table is scanned once more, and an edge that has one or measures in metres runs twice if another follows it.
A query can now fail on a row that its join would have dropped, which the manual allows for any term of a `WHERE`.
