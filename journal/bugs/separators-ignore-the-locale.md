# `to_char` ignored `lc_numeric`

**Shown by** No case; who found it is not recorded. After `SET lc_numeric = 'de_DE.UTF-8'`, `to_char(1234.5, '9G999D9')` was `1,234.5`, which a German reader takes for another number.

**Cause** The parameter was accepted among those that only tune PostgreSQL.

**Fix** It is still accepted, but `G` and `D` are refused (0A000) under any locale but C's and the American and British ones.

**Test** `SmallAnswersTest.theSeparatorsOfAnotherLanguageAreNotKnown`.

**Cost** That refusal.

**Attacked.** The tester of the fixes escaped it by a `set_config` in the same statement, which is now refused too.
