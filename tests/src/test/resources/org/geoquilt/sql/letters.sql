SELECT n ~* 'été' AS a, n !~* '[à-é]t' AS b, n ~ '^\w' AS c, n ~ '\mt' AS d, n SIMILAR TO '[[:alpha:]]%' AS e, n ~* 'ÉT' AS f FROM (SELECT 'Été à'::name) q(n)
  -- (a bool, b bool, c bool, d bool, e bool, f bool) [f|t|f|t|f|t]
SELECT substring(n, '\w+') AS a, substring(n FROM 2) AS b, regexp_replace(n, '\W', '_', 'g'), regexp_count(n, '[[:graph:]]') FROM (SELECT 'Été à'::name::text) q(n)
  -- (a text, b text, regexp_replace text, regexp_count int4) [t|té à|_t___|1]
SELECT regexp_split_to_table('aéb'::name, '\W')
  -- (regexp_split_to_table text) [a, b]
SELECT 'É'::name ILIKE ANY (ARRAY['é']) AS a, 'É' ILIKE ANY (ARRAY['é'::name]::text[]) AS b, 'É' ILIKE ANY (SELECT 'é'::name::text) AS c, 'É' ILIKE ANY (SELECT 'é') AS d
  -- (a bool, b bool, c bool, d bool) [f|f|f|t]
SELECT 'É'::char(2) ~* ('É '::name) AS padded, 'É'::name ~* 'é' COLLATE "default" AS overruled
  -- (padded bool, overruled bool) [t|t]
SELECT upper(n) AS n, upper(t) AS t, upper(d) AS d FROM (SELECT 'é'::name::text, 'é', 'é'::name COLLATE "default") q(n, t, d)
  -- (n text, t text, d text) [é|É|É]
SELECT upper(n) FROM (VALUES ('à'), ('é'::name::text)) q(n)
  -- (upper text) [à, é]
SELECT upper(n) FROM (SELECT 'à' UNION SELECT 'é'::name::text) q(n)
  -- (upper text) [à, é]
SELECT upper(max(n)) AS a, upper(string_agg('é', '' ORDER BY n)) AS b FROM (SELECT 'é'::name::text) q(n)
  -- (a text, b text) [é|É]
SELECT upper(max(n) OVER ()) AS a, upper(max('é') OVER (PARTITION BY n)) AS b FROM (SELECT 'é'::name::text) q(n)
  -- (a text, b text) [é|É]
SELECT upper(l.m) AS a, upper(l.t) AS b, (SELECT upper(n)) AS c, upper((SELECT n)) AS d FROM (SELECT 'é'::name::text) q(n), LATERAL (SELECT n || '' AS m, 'é' AS t) l
  -- (a text, b text, c text, d text) [é|É|é|é]
SELECT count(n) FROM keyed LEFT JOIN (SELECT 'é'::name::text) q(n) ON n ILIKE 'É'
  -- (count int8) [0]
SELECT upper(CASE n WHEN 'é' THEN 'à' END) AS a, upper(CASE 1 WHEN 1 THEN n END) AS b, upper(length(n) || 'é') AS c FROM (SELECT 'é'::name::text) q(n)
  -- (a text, b text, c text) [À|é|1É]
SELECT DISTINCT s COLLATE "C" AS n FROM a ORDER BY s COLLATE "C"
  -- (n text) [x, y, z, null]
