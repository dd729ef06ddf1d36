# Regions are equal in rows and in overlapping shapes
