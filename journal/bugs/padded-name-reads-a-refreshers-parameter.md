# A padded name read a refresher's parameter

**Found by** an independent test of the fixes of rights.

**How it showed.** `current_setting('app.key'::char(9))` passed the [check of a refresh](refresh-stores-the-callers-setting.md).

**Cause.** The check read the constant before its conversion to text removed the spaces.

**Fix.** Only a constant of the type `text` is looked up. Any other argument counts as a private parameter.

**Test.** A case of `RefreshSettingsTest.testAnothersViewStoresNoParameter` failed without the fix.

**Cost.** None was measured or is expected.
