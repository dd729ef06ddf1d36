# Exports are sorted and encoded in small ranges

The tasks of a sort encode the rows of `COPY TO`, and `query` gets blocks of columns.
