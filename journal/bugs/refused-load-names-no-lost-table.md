# A refused load named no table to give up

**Found by** an independent check of the promises, in its trial of P54.

**How it showed.** With three replicas gone, a load was refused without the tables that the manual says to drop. After 104 s it named them.

**Cause.** The error listed the tables of the one tile that the load had met, which may have no rows.

**Fix.** It lists those of every tile that the same replicas have lost.

**Test.** `DamageTest.testRefusedLoadNamesTheTablesOfAllLostTiles` failed without the fix. The trial had been changed to wait for the name, and asks for it at once again.

**Cost.** None.
