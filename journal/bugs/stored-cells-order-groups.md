# A stored cell orders the groups of a view that hides it

**Found by** a review of [the fix for groups](groups-can-follow-hidden-places.md).

**How it shows.** A table has a plain column of cells or longitudes. A view groups by it and does not show it, and its rows come in that column's order.

**Cause.** Groups come by their keys unless the query computes those from a shape. Nothing says that a stored integer is a place.

**Still open.** Ordering all groups by their first rows was tried, and lost: a stored line through groups by day must follow the days, and a day looks just like a cell. A sorted grouping of PostgreSQL shows the same order.
`HiddenOrderTest.testGroupsDoNotFollowAStoredCell` is expected to fail.
