# A saved result is numbered where it lies

`KeyRanking` describes the method.
