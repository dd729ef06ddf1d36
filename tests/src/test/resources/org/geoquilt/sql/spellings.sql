CREATE TABLE permit AS SELECT * FROM (VALUES (1, 2.5, interval '2 mons', '{"n": 1}'::jsonb, 0::float8, ARRAY[1.0], 'a'::bpchar), (2, 2.50, '60 days', '{"n": 1.0}', '-0', ARRAY[1.00], 'a '), (3, 2.500, '1440 hours', '{"n": 1.00}', 0, ARRAY[1], 'a  ')) v(id, fee, term, notes, depth, shares, code)
  -- changed 3
SELECT DISTINCT * FROM permit
  -- (id int4, fee numeric, term interval, notes jsonb, depth float8, shares _numeric, code bpchar) [1|2.5|2 mons|{"n": 1}|0|{1.0}|a, 2|2.50|60 days|{"n": 1.0}|-0|{1.00}|a , 3|2.500|1440:00:00|{"n": 1.00}|0|{1}|a  ]
SELECT id, date '2023-12-31' + term FROM permit GROUP BY term, id
  -- (id int4, ?column? timestamp) [1|2024-02-29 00:00:00, 2|2024-02-29 00:00:00, 3|2024-02-29 00:00:00]
SELECT id, ROW(fee, term)::text FROM (SELECT DISTINCT id, fee, term FROM permit) p
  -- (id int4, row text) [1|(2.5,"2 mons"), 2|(2.50,"60 days"), 3|(2.500,1440:00:00)]
SELECT id, r::text FROM (SELECT DISTINCT id, ROW(fee, depth) AS r FROM permit) p
  -- (id int4, r text) [1|(2.5,0), 2|(2.50,-0), 3|(2.500,0)]
SELECT * FROM permit WHERE id < 3 UNION SELECT * FROM permit WHERE id > 1
  -- (id int4, fee numeric, term interval, notes jsonb, depth float8, shares _numeric, code bpchar) [1|2.5|2 mons|{"n": 1}|0|{1.0}|a, 2|2.50|60 days|{"n": 1.0}|-0|{1.00}|a , 3|2.500|1440:00:00|{"n": 1.00}|0|{1}|a  ]
SELECT * FROM permit INTERSECT SELECT * FROM permit
  -- (id int4, fee numeric, term interval, notes jsonb, depth float8, shares _numeric, code bpchar) [1|2.5|2 mons|{"n": 1}|0|{1.0}|a, 2|2.50|60 days|{"n": 1.0}|-0|{1.00}|a , 3|2.500|1440:00:00|{"n": 1.00}|0|{1}|a  ]
SELECT * FROM permit INTERSECT ALL SELECT * FROM permit WHERE id > 1
  -- (id int4, fee numeric, term interval, notes jsonb, depth float8, shares _numeric, code bpchar) [2|2.50|60 days|{"n": 1.0}|-0|{1.00}|a , 3|2.500|1440:00:00|{"n": 1.00}|0|{1}|a  ]
SELECT * FROM permit EXCEPT SELECT * FROM permit WHERE id = 1
  -- (id int4, fee numeric, term interval, notes jsonb, depth float8, shares _numeric, code bpchar) [2|2.50|60 days|{"n": 1.0}|-0|{1.00}|a , 3|2.500|1440:00:00|{"n": 1.00}|0|{1}|a  ]
SELECT * FROM permit EXCEPT ALL SELECT * FROM permit WHERE id = 1
  -- (id int4, fee numeric, term interval, notes jsonb, depth float8, shares _numeric, code bpchar) [2|2.50|60 days|{"n": 1.0}|-0|{1.00}|a , 3|2.500|1440:00:00|{"n": 1.00}|0|{1}|a  ]
SELECT id, fee, term FROM permit GROUP BY GROUPING SETS ((id, fee), (id, term))
  -- (id int4, fee numeric, term interval) [1|2.5|null, 1|null|2 mons, 2|2.50|null, 2|null|60 days, 3|2.500|null, 3|null|1440:00:00]
SELECT id, sum(DISTINCT fee), max(DISTINCT term), min(DISTINCT depth), array_agg(DISTINCT fee), count(DISTINCT fee) FROM permit GROUP BY id
  -- (id int4, sum numeric, max interval, min float8, array_agg _numeric, count int8) [1|2.5|2 mons|0|{2.5}|1, 2|2.50|60 days|-0|{2.50}|1, 3|2.500|1440:00:00|0|{2.500}|1]
SELECT id, mode() WITHIN GROUP (ORDER BY term), mode() WITHIN GROUP (ORDER BY depth), percentile_disc(0.5) WITHIN GROUP (ORDER BY fee) FROM permit GROUP BY id
  -- (id int4, mode interval, mode float8, percentile_disc numeric) [1|2 mons|0|2.5, 2|60 days|-0|2.50, 3|1440:00:00|0|2.500]
SELECT p.id, fee, term, count(*) FROM permit p JOIN zones z USING (id) JOIN spots s ON ST_Intersects(z.geom, s.geom) GROUP BY p.id, fee, term
  -- (id int4, fee numeric, term interval, count int8) [1|2.5|2 mons|4, 2|2.50|60 days|2, 3|2.500|1440:00:00|1]
SELECT id, (SELECT DISTINCT fee FROM permit q WHERE q.id = p.id) FROM permit p
  -- (id int4, fee numeric) [1|2.5, 2|2.50, 3|2.500]
SELECT id, u FROM permit p, LATERAL (SELECT concat(p.code, '|') AS u UNION ALL SELECT concat(p.code, p.code)) l
  -- (id int4, u text) [1|aa, 1|a|, 2|a a , 2|a |, 3|a  a  , 3|a  |]
SELECT id, u FROM (SELECT id, ROW(fee) AS r FROM permit) p, LATERAL (SELECT r::text AS u UNION ALL SELECT concat(r, '.')) l
  -- (id int4, u text) [1|(2.5), 1|(2.5)., 2|(2.50), 2|(2.50)., 3|(2.500), 3|(2.500).]
SELECT DISTINCT depth FROM permit WHERE id = 2
  -- (depth float8) [-0]
SELECT concat_ws('-'::char(4), 'x'::char(2), 'y'), concat_ws(s::char(3), id, k) FROM a
  -- (concat_ws text, concat_ws text) [x -y|1x1, x -y|2y1, x -y|3x2, x -y|5z3, x -y|5z3, x -y|null]
SELECT concat(nullif(s::char(3), 'y'::text), '|'), concat(nullif(s::char(3), 'y'), '|'), concat(nullif(s::char(3), 'y'::varchar), '|') FROM a
  -- (concat text, concat text, concat text) [x||x  ||x  |, x||x  ||x  |, z||z  ||z  |, z||z  ||z  |, |||||, |||||]
SELECT nullif('p'::char(2), s), nullif(s, 'x'::char(2)) FROM a
  -- (nullif text, nullif text) [p|null, p|null, p|null, p|y, p|z, p|z]
SELECT nullif(s::char(3), 'x'::name), concat_ws(NULL::char(2), 'a') FROM b
  -- (nullif text, concat_ws text) [null|null, null|null, q|null, y|null, z|null]
DROP TABLE permit
  -- changed 0
SELECT format('%s'::char(4), 1) || '|' a
  -- (a text) [1|]
