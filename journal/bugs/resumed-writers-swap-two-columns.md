# A resumed load swapped two columns

**Shown by** the case `resumed-writers-swap-two-columns`: `age <18` went under `age >18`, after another load had created the table.

**Found by** an independent test of the later fixes to files. Those fixes had caused it.

**Cause.** The two loads had named their columns independently, and only names and types were compared.

**Fix.** The fields that the columns were made for are compared too.

**Test.** `LabelledFilesTest.testNewTableThatAnotherLoadCreatesFirst` failed without the fix.

**Cost.** None.
