# One committer, one verdict, and no stampede

(draft)
