-- Strings, patterns and bytes. Corpus.java describes the format.
$text := '' ;; 'abc' ;; '  São Tomé  ' ;; 'a,b,,c' ;; 'O''Neil-smith 3rd' ;; 'x𝔘y' ;; '50%_a\b' ;; 'Straße'::varchar ;; NULL::text
$part := '' ;; 'b' ;; ',' ;; ' aS' ;; '𝔘'
$count := -2 ;; 0 ;; 1 ;; 3 ;; 20
$unary := length ;; char_length ;; octet_length ;; upper ;; lower ;; initcap ;; reverse ;; ascii ;; md5 ;; btrim ;; ltrim ;; rtrim ;; trim ;; quote_literal ;; quote_ident
$unary($text)
quote_ident('order') || format('%I %I', 'left', 'name')
$binary := strpos ;; starts_with ;; btrim ;; ltrim ;; rtrim ;; string_to_array ;; concat
$binary($text, $part)
$counted := left ;; right ;; substr ;; lpad ;; rpad ;; repeat
$counted($text, $count)
substring($text FROM $count FOR $count)
position($part IN $text)
trim(BOTH $part FROM $text)
lpad($text, 7, $part)
split_part($text, ',', $count)
replace($text, $part, '<>')
translate($text, $part, 'XY')
$text < $text
$text = $text
'ｚ' < '𝔘', 'Z' < 'a', 'é' > 'z'
$text::varchar(3)
$text IN ('abc', 'Straße')
$any := 1 ;; 1.50 ;; 2.5::float8 ;; true ;; DATE '2020-01-02' ;; 'x' ;; NULL ;; 'y'::varchar
'<' || $any
$any || '>'
concat($any, '/', $any)
concat_ws('-', $any, 1, NULL)
format('%s: %L, 100%% %1$L', $any, $any)
chr(233), to_hex(255), to_hex(-1)
$like := '%' ;; '' ;; 'abc' ;; 'a%' ;; '%c' ;; '%b%' ;; '_b_' ;; 'x_y' ;; '%\%\_%' ;; '%S%t%' ;; '%.%' ;; '%\\%'
$text LIKE $like
$text NOT ILIKE $like
$text LIKE '50!%!_a\b' ESCAPE '!'
$regex := 'b' ;; '^a' ;; 'c$' ;; '[A-Z]\w+' ;; '(a|ab)(c?)' ;; '\s+' ;; '[[:alpha:]]+' ;; '\d{2}' ;; 'a.*?,' ;; '\ysmith\y' ;; '(' ;; 'x*' ;; '[^a-z]'
$matches := ~ ;; ~* ;; !~ ;; !~*
$text $matches $regex
substring($text FROM $regex)
regexp_match($text, $regex)
regexp_replace($text, $regex, '<\&\1>')
regexp_replace($text, $regex, '_', 'gi')
$bytes := '\x00ff10'::bytea ;; 'a\\b\001'::bytea ;; ''::bytea
$bytes, '\x01'::bytea || '\x02'::bytea
$ofbytes := length ;; md5 ;; sha256
$ofbytes($bytes)
encode($bytes, 'hex'), encode('\x00ff10', 'base64'), decode('AP8Q', 'base64'), decode('00Ff', 'hex')
ARRAY[$text::text, 'NULL', 'a"b', '{']
'{a, "b c", NULL, "\"x\\"}'::text[]
json_build_object('a', $any, 'b', $text), json_build_array(ARRAY[1, NULL], TIMESTAMPTZ '2020-01-02 03:04', ST_Point(1, 2, 4326), E'\n\x01')
