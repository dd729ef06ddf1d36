# `to_char` ignored `lc_numeric`

**Shown by** No case; who found it is not recorded. After `SET lc_numeric = 'de_DE.UTF-8'`, `to_char(1234.5, '9G999D9')` was `1,234.5`, which a German reader takes for another number.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** The parameter was accepted among those that only tune PostgreSQL.

**Fix** It is still accepted, but `G` and `D` are refused (0A000) under any locale but C's and the American and British ones.

**Test** `SmallAnswersTest.theSeparatorsOfAnotherLanguageAreNotKnown`.

**Cost** That refusal.

**Attacked.** An independent test of the fixes escaped it by a `set_config` in the same statement, which is now refused too.

**Attacked** by an independent test, at 9db9cf50. G and D were refused in columns, views, defaults and qualified calls, but not when set_config changes lc_numeric in the same statement ([what became of it](keyed-groups-are-not-rolled-up.md)).

**Attacked** by an independent test, at 49aeada9. A set_config in capitals, and one beside a view that has the to_char, were both refused.
