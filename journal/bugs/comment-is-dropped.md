# COMMENT succeeded and kept nothing

**Shown by** the block `comment-is-dropped`: `obj_description` was NULL after `COMMENT ON TABLE`.

**Found by** the review of 2ac506ec.

**Cause** It was parsed and ignored, since GDAL sends one with most tables.

**Fix** A comment is a `TableRule` that binds no row. It follows renames, is shown by `pg_description` and its functions, and is a row of kind `comment` in `system.definitions`, and so in backups. It does not conflict with loads. Comments on what dumps name but Geoquilt does not keep still do nothing; the rest are refused.

**Test** `CommentsTest`.

**Cost** The catalog's `Rule` has a new kind, which only a table with a comment uses; what earlier releases wrote reads as before. `COMMENT` now needs the role `loader`, and a commit.

**Attacked.** Someone who did not write the fix ran `COMMENT` before and after nine kinds of concurrent change, during `load --writers`, through GDAL and through a restore; no row or comment was lost.

`COMMENT ON CONSTRAINT`, which `pg_dump` writes, had become an error; like a comment on an index, it does nothing again.

`COMMENT ON DATABASE` stays refused: 2ac506ec accepted it only to drop it.
