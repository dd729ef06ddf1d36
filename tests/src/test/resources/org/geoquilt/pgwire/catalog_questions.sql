-- What some tools ask of the catalogs, in our own words, about estate.sql. Each query takes one line,
-- and must give the rows that it gives on PostGIS.

-- Npgsql, before a connection's first statement
SELECT n.nspname, t.typname, CASE WHEN p.proname = 'array_recv' THEN 'a' ELSE t.typtype END AS kind, p.oid IS NULL, t.typnotnull, c.relkind, CASE WHEN p.proname = 'array_recv' THEN t.typelem WHEN t.typtype = 'r' THEN r.rngsubtype WHEN t.typtype = 'm' THEN (SELECT rngtypid FROM pg_range WHERE rngmultitypid = t.oid) WHEN t.typtype = 'd' THEN t.typbasetype END FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace LEFT JOIN pg_class c ON c.oid = t.typrelid LEFT JOIN pg_proc p ON p.oid = t.typreceive LEFT JOIN pg_range r ON r.rngtypid = t.oid WHERE t.typname IN ('int4', '_int4', 'record', '_record', 'int2vector', 'geometry', 'xml') ORDER BY 2;
SELECT a.attname FROM pg_type t JOIN pg_class c ON c.oid = t.typrelid JOIN pg_attribute a ON a.attrelid = c.oid WHERE t.typtype = 'c' AND c.relkind = 'c' AND t.typnamespace = 'field'::regnamespace;
SELECT pg_type.oid, enumlabel FROM pg_type JOIN pg_enum ON enumtypid = pg_type.oid ORDER BY oid, enumsortorder;

-- dbt
SELECT tablename, 'table' FROM pg_tables WHERE schemaname ILIKE 'Field' UNION ALL SELECT viewname, 'view' FROM pg_views WHERE viewname = 'busy' UNION ALL SELECT matviewname, 'stored' FROM pg_matviews ORDER BY 1;
SELECT DISTINCT v.relname, s.relname FROM pg_class v JOIN pg_rewrite r ON r.ev_class = v.oid JOIN pg_depend d ON d.objid = r.oid AND d.classid = 'pg_rewrite'::regclass AND d.refclassid = 'pg_class'::regclass JOIN pg_class s ON s.oid = d.refobjid AND s.oid <> v.oid WHERE v.relname IN ('busy', 'visited', 'areas') ORDER BY 1, 2;
SELECT column_name, data_type, character_maximum_length, numeric_precision, numeric_scale FROM "postgres".INFORMATION_SCHEMA.columns WHERE table_name IN ('sites', 'visits') ORDER BY table_name, ordinal_position;
SELECT i.relname, m.amname, x.indisunique, array_to_string(array_agg(a.attname ORDER BY a.attnum), ',') FROM pg_index x JOIN pg_class i ON i.oid = x.indexrelid JOIN pg_am m ON m.oid = i.relam JOIN pg_attribute a ON a.attrelid = x.indrelid AND a.attnum = ANY (x.indkey) WHERE x.indrelid = 'visits'::regclass GROUP BY 1, 2, 3;
SELECT grantee, privilege_type FROM information_schema.role_table_grants WHERE grantor = current_role AND grantee != current_role AND table_name = 'visits' ORDER BY 2;
SELECT c.relname, a.attname, format_type(a.atttypid, a.atttypmod), d.description, pg_get_userbyid(c.relowner) = current_user FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid LEFT JOIN pg_description d ON d.objoid = c.oid AND d.objsubid = a.attnum WHERE c.relname = 'visits' AND NOT pg_is_other_temp_schema(c.relnamespace) AND c.relpersistence IN ('p', 'u') AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum;
SELECT "postgres"."field"."sites".id FROM "postgres"."field"."sites" ORDER BY 1;

-- DBeaver
SELECT word, catcode FROM pg_catalog.pg_get_keywords() WHERE word = ANY ('{ilike,limit,time}'::text[]) ORDER BY 1;
SELECT nspname, description FROM (SELECT n.*, d.description FROM pg_catalog.pg_namespace n LEFT JOIN pg_catalog.pg_description d ON d.objoid = n.oid AND d.objsubid = 0 AND d.classoid = 'pg_namespace'::regclass) s WHERE nspname IN ('public', 'field') ORDER BY 1;
SELECT c.relname, c.relkind, pg_catalog.pg_get_expr(c.relpartbound, c.oid), pg_catalog.pg_get_partkeydef(c.oid) FROM pg_catalog.pg_class c WHERE c.relnamespace = 'field'::regnamespace AND c.relkind NOT IN ('i', 'I', 'c') ORDER BY 1;
SELECT a.attname, pg_catalog.pg_get_expr(v.adbin, v.adrelid, true) IS NULL, d.objid::regclass FROM pg_catalog.pg_attribute a LEFT JOIN pg_catalog.pg_attrdef v ON v.adrelid = a.attrelid AND v.adnum = a.attnum LEFT JOIN pg_depend d ON d.refobjid = a.attrelid AND d.refobjsubid = a.attnum AND d.deptype = 'i' AND d.classid = d.refclassid WHERE a.attrelid = 'visits'::regclass AND a.attnum > 0 ORDER BY a.attnum;
SELECT t.typname, format_type(nullif(t.typbasetype, 0), t.typtypmod), t.typcategory, t.typbyval, t.typlen FROM pg_catalog.pg_type t LEFT JOIN pg_catalog.pg_type e ON e.oid = t.typelem WHERE t.typname IN ('int8', '_text', 'date') AND (e.typcategory IS NULL OR e.typcategory <> 'C') ORDER BY 1;
SELECT conname, contype, conkey, CASE WHEN contype = 'c' THEN "substring"(pg_get_constraintdef(oid), 1, 5) END FROM pg_catalog.pg_constraint WHERE conrelid = 'field.sites'::regclass ORDER BY 1;
SELECT count(*) FROM pg_catalog.pg_roles r LEFT JOIN pg_catalog.pg_shdescription d ON d.objoid = r.oid, pg_catalog.pg_database b WHERE r.rolname = 'warden' AND b.datallowconn AND b.datname = current_database();

-- Metabase
SELECT c.relname, d.description, s.n_live_tup >= 0 FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace LEFT JOIN pg_description d ON d.objoid = c.oid AND d.objsubid = 0 AND d.classoid = 'pg_class'::regclass LEFT JOIN pg_stat_user_tables s ON s.schemaname = n.nspname AND s.relname = c.relname WHERE n.nspname = 'field' AND n.nspname !~ '^pg_' AND c.relkind IN ('r', 'p', 'v', 'f', 'm') ORDER BY 1;
SELECT c.column_name, c.udt_schema, c.udt_name, c.is_identity, c.is_generated, c.datetime_precision, c.column_default LIKE '%nextval(%', k.column_name IS NOT NULL, col_description(CAST(CAST(format('%I.%I', CAST(c.table_schema AS text), CAST(c.table_name AS text)) AS regclass) AS oid), c.ordinal_position) FROM information_schema.columns c LEFT JOIN (SELECT u.table_name, u.column_name FROM information_schema.table_constraints t JOIN information_schema.key_column_usage u USING (constraint_schema, constraint_name) WHERE t.constraint_type = 'PRIMARY KEY') k USING (table_name, column_name) WHERE c.table_name IN ('sites', 'visits') ORDER BY c.table_name, c.ordinal_position;
SELECT tablename, pg_catalog.has_schema_privilege(current_user, schemaname, 'USAGE'), pg_catalog.has_any_column_privilege(current_user, '"' || schemaname || '"."' || tablename || '"', 'SELECT'), pg_catalog.has_table_privilege(current_user, '"' || schemaname || '"."' || tablename || '"', 'DELETE') FROM pg_catalog.pg_tables WHERE schemaname = 'field';

-- Grafana
SELECT current_setting('server_version_num')::int / 10000, (SELECT extversion FROM pg_extension WHERE extname = 'timescaledb');
SELECT quote_ident(table_name), quote_ident(table_schema) IN (SELECT CASE trim(path[n]) WHEN '"$user"' THEN user ELSE trim(path[n]) END FROM generate_series(1, array_upper(string_to_array(current_setting('search_path'), ','), 1)) n, string_to_array(current_setting('search_path'), ',') path) FROM information_schema.tables WHERE table_name IN ('sites', 'visits') ORDER BY 1;
