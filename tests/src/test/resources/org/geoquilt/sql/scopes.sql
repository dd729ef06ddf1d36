SELECT id, (SELECT count(*) FROM b WHERE b.k IN (a.k, a.id)) FROM a
  -- (id int4, count int8) [1|1, 2|3, 3|2, 4|1, 5|0, 5|0]
SELECT id FROM a WHERE EXISTS (SELECT FROM b WHERE b.id IN (a.id + 1, 6, 7) AND b.k NOT IN (a.k, 4))
  -- (id int4) [1, 2]
SELECT a.id, l.* FROM a, LATERAL (SELECT b.id FROM b WHERE a.k IN (b.k, a.id, 3, 9)) l
  -- (id int4, id int8) [1|1, 1|2, 1|3, 1|6, 1|7, 2|1, 3|2, 3|3, 5|1, 5|1, 5|2, 5|2, 5|3, 5|3, 5|6, 5|6, 5|7, 5|7]
SELECT id, (SELECT count(*) FROM b WHERE (b.id, b.k) IN ((a.id, a.k), (3, 2))) FROM a
  -- (id int4, count int8) [1|2, 2|1, 3|1, 4|1, 5|1, 5|1]
