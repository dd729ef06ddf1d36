# An alteration bound an old default to a temporary table

**Found by** an independent test of [the fix](default-regclass-follows-the-name.md) that caused it.

**How it showed.** After an upgrade from 0.3, an unrelated `ADD COLUMN` bound `'plots'::regclass` to the altering session's temporary table. Every later insert stored a bare number.

**Cause.** An alteration bound all of a table's rules by its own session's names, and to temporary tables too.

**Fix.** It binds only the rules that it states. A lasting table's rule is never bound to a temporary table.

**Test.** A test of `RuleConstantsTest` failed without the fix, at its temporary table. It is now `testAlterationBindsNoRuleButItsOwn` and `testOnlyATemporaryTableMayNameATemporaryOne`. The case in `faults/cases` has the upgrade.

**Cost.** A rule of 0.3 follows its name until it is stated again.
