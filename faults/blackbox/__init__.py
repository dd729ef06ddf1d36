"""A check of Geoquilt's promises that knows only its documents and its PostgreSQL port.

Recording needs only Python's standard library. Judging (verdict, reference) reads nothing but the record, and
needs NumPy, pyproj and Shapely.
"""
