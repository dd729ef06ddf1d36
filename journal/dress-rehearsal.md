# Rehearsing on a miniature cluster
