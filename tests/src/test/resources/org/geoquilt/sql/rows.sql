SELECT p.id FROM a p JOIN a q ON p = q
  -- (id int4) [1, 2, 3, 4, 5, 5, 5, 5]
SELECT p.id, p = q, p <> q, p < q, p >= q, p IN (q, q) FROM b p JOIN b q USING (id)
  -- (id int8, ?column? bool, ?column? bool, ?column? bool, ?column? bool, ?column? bool) [1|t|f|f|t|t, 2|t|f|f|t|t, 3|t|f|f|t|t, 6|t|f|f|t|t, 7|t|f|f|t|t]
SELECT id FROM b p WHERE NOT EXISTS (SELECT FROM b q WHERE q = p)
  -- (id int8) []
SELECT id FROM b p WHERE p IN (SELECT q FROM b q WHERE id > 2)
  -- (id int8) [3, 6, 7]
SELECT id FROM a p WHERE p = (SELECT q FROM a q WHERE id = 4)
  -- (id int4) [4]
SELECT id FROM a p WHERE p = (3, 2, NULL::bigint, 'x'::text) OR (4, NULL::integer, 40::bigint, NULL::text) = p
  -- (id int4) [3, 4]
SELECT count(*) FROM b p JOIN b q ON ROW(p.*) = ROW(q.*)
  -- (count int8) [3]
SELECT b.id, p IS DISTINCT FROM NULL, p IS NULL, p = p FROM b LEFT JOIN (SELECT NULL::integer AS n) p ON b.id = 1
  -- (id int8, ?column? bool, ?column? bool, ?column? bool) [1|t|t|t, 2|f|t|null, 3|f|t|null, 6|f|t|null, 7|f|t|null]
SELECT (1, NULL::integer) IS DISTINCT FROM NULL, (1, 2) = NULL, (1, 2) IN ((1, 2), NULL), (1, 2) IN ((1, 3), NULL)
  -- (?column? bool, ?column? bool, ?column? bool, ?column? bool) [t|null|t|null]
SELECT id, (k, id) BETWEEN (1, 2) AND (3, 9), (k, v) NOT BETWEEN (1, 0) AND (2, 0), (k, id) BETWEEN SYMMETRIC (3, 9) AND (1, 1.5) FROM a
  -- (id int4, ?column? bool, ?column? bool, ?column? bool) [1|f|f|f, 2|t|f|t, 3|t|null|t, 4|null|null|null, 5|t|t|t, 5|t|t|t]
SELECT id, r IS NULL, r IS NOT NULL, r = (k, s), (k, s) = r FROM (SELECT id, k, s, (k, s) AS r FROM a) t
  -- (id int4, ?column? bool, ?column? bool, ?column? bool, ?column? bool) [1|f|t|t|t, 2|f|t|t|t, 3|f|t|t|t, 4|t|f|t|t, 5|f|t|t|t, 5|f|t|t|t]
SELECT id, r IS NULL, r IS NOT NULL FROM (SELECT id, lag(b) OVER (ORDER BY id) AS r FROM b) t
  -- (id int8, ?column? bool, ?column? bool) [1|t|f, 2|f|t, 3|f|t, 6|f|f, 7|f|f]
SELECT (ROW(NULL::integer), NULL) IS NULL, (ROW(NULL::integer), 1) IS NOT NULL
  -- (?column? bool, ?column? bool) [f|t]
SELECT t, to_json(t.*), (SELECT t + 1) FROM generate_series(1, 2) t(n)
  -- (t int4, to_json json, ?column? int4) [1|1|2, 2|2|3]
SELECT count(t), json_agg(t ORDER BY n) FROM b LEFT JOIN unnest(ARRAY[1, NULL]) t(n) ON b.id = 1
  -- (count int8, json_agg json) [1|[1, null, null, null, null, null]]
SELECT to_json(t) FROM generate_series(1, 2) WITH ORDINALITY t(n, place)
  -- (to_json json) [{"n":1,"place":1}, {"n":2,"place":2}]
SELECT * FROM unnest(ARRAY[1], ARRAY[2]) t
  -- (unnest int4, unnest int4) [1|2]
SELECT *, e, value, e.value, e ->> 'k' FROM jsonb_array_elements('[{"k": 1}]') e
  -- (value jsonb, e jsonb, value jsonb, value jsonb, ?column? text) [{"k": 1}|{"k": 1}|{"k": 1}|{"k": 1}|1]
SELECT e, count(*) FROM json_array_elements_text('[1, 1, 2]') e GROUP BY e ORDER BY e
  -- (e text, count int8) [1|2, 2|1]
SELECT k, (SELECT max(value::integer) FROM jsonb_array_elements_text('[7]') e) FROM c
  -- (k int4, max int4) [1|7, 4|7, 5|7, null|7]
SELECT (SELECT count(*) FROM a WHERE id::text = e) FROM jsonb_array_elements_text('[5]') e
  -- (count int8) [2]
SELECT n, e FROM jsonb_array_elements('[[1, 2]]') o, jsonb_array_elements(o) WITH ORDINALITY i(e, n)
  -- (n int8, e jsonb) [1|1, 2|2]
