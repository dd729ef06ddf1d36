-- Numbers, truth values and the rules of typing. Corpus.java describes the format.
$int := 0 ;; 7 ;; (-3) ;; 2147483647 ;; (-2147483648)::int ;; 32767::smallint ;; 9223372036854775807 ;; NULL::int
$numeric := 0.0 ;; 1.50 ;; (-2.5) ;; 0.000123 ;; 12345678.901 ;; 3::numeric ;; 100000000000000000000
$float := 0::float8 ;; 2.5::float8 ;; (-0.1)::float8 ;; 1e300::float8 ;; 1e-300::float8 ;; 'NaN'::float8 ;; '-inf'::float8 ;; 0.1::real ;; 3e38::real
$finite := $int ;; $numeric ;; 2.5::float8 ;; 3.5::float8 ;; (-0.1)::float8 ;; 1e300::float8 ;; 1234.5678::real
$mixed := 7 ;; 2::smallint ;; 5::bigint ;; 1.50 ;; 0.1::real ;; 2.5::float8 ;; '4'
$arithmetic := + ;; - ;; * ;; /
$comparison := = ;; <> ;; < ;; <= ;; > ;; >=
$truth := true ;; false ;; NULL::boolean
$digits := '0' ;; ' 12 ' ;; '+5' ;; '-32769' ;; '2147483648' ;; '9223372036854775808' ;; '-9223372036854775808' ;; '1.5' ;; '.5' ;; '5.' ;; '1e3' ;; '1E-2' ;; '' ;; 'x' ;; '1 2' ;; '-' ;; '1f' ;; '1e400' ;; '1e-400' ;; '-0' ;; '007.100'
$number := smallint ;; integer ;; bigint ;; real ;; double precision ;; numeric ;; numeric(5, 2)
$printed := '1e15' ;; '123456789012345' ;; '1e-4' ;; '1.5e-5' ;; '1e23' ;; '5e-324' ;; '1e6' ;; '123456' ;; '1234567' ;; '16777217' ;; '9007199254740993' ;; '1e22' ;; '2e23' ;; '8.41e21' ;; '0.30000000000000004' ;; '1.4e-45' ;; '3.4e38' ;; '1e10' ;; '33554448' ;; 'Infinity' ;; 'nan'
CAST($digits AS $number)
$printed::float8
$printed::real
CAST($finite AS $number)
$finite::text
$int $arithmetic $int
$int % $int
$numeric $arithmetic $numeric
$numeric % $numeric
div($numeric, $numeric)
$float $arithmetic $float
$mixed $arithmetic $mixed
$mixed < $mixed
$float $comparison $float
$int $comparison 7
7 $comparison $int
$numeric = $numeric
$rounding := abs ;; round ;; floor ;; ceil ;; ceiling ;; trunc ;; sign ;; sqrt ;; - ;; +
$rounding($finite)
$rounding($float)
$places := 0 ;; 2 ;; -1 ;; 6
round($finite, $places)
trunc($numeric, $places)
scale($numeric), trim_scale(1.500)
$logarithmic := ln ;; log ;; log10 ;; exp
$logarithmic($mixed::numeric)
ln($numeric)
log($numeric)
$base := 2.0 ;; 0.5 ;; 1.05 ;; 0.0 ;; (-3.0) ;; 1234.5
$exponent := 0 ;; 2 ;; 3.0 ;; (-2) ;; 0.5 ;; 1.25
power($base, $exponent)
log($base, 100.0)
~0 $mixed ^ $mixed
$transcendental := $logarithmic ;; sin ;; cos ;; tan ;; cot ;; asin ;; acos ;; atan ;; sinh ;; cosh ;; tanh ;; cbrt ;; radians ;; degrees
$angle := 0::float8 ;; 1 ;; 0.3::float8 ;; (-2.5)::float8 ;; 'NaN'::float8
~0 $transcendental($angle)
~0 atan2($angle, $angle), pi()
mod($int, 4)
gcd(12, 18), 12 & 10, 12 | 3, 12 # 10, 1 << 31, 1::bigint << 40, (-8) >> 1
width_bucket($mixed::float8, 1, 5, 4)
$truth AND $truth
$truth OR $truth
NOT $truth
$test := IS TRUE ;; IS NOT TRUE ;; IS FALSE ;; IS NOT FALSE ;; IS NULL ;; IS NOT NULL ;; ::int ;; ::text
$truth $test
$word := 't' ;; 'YES' ;; ' off ' ;; 'o' ;; '0' ;; 'maybe' ;; 2
$word::boolean
$int IS DISTINCT FROM $int
$int IN (7, 0)
$int NOT IN (7, NULL)
$mixed IN (7, 1.5, 0.1)
$int BETWEEN -3 AND 7
coalesce($int, $mixed)
nullif($mixed, $mixed)
greatest($mixed, $mixed, NULL)
least($float, 1)
CASE WHEN $truth THEN $mixed ELSE 1 END
CASE $int WHEN 7 THEN 'seven' WHEN 0 THEN 'none' END
SELECT CASE WHEN x = 0 THEN -1 ELSE 10 / x END, coalesce(x, 1 / x) FROM (VALUES (0), (5)) AS t(x) ORDER BY x
$picture := '999' ;; '0999' ;; 'FM999,999,999' ;; '999G999D99' ;; 'FM990.00' ;; 'FM999.99' ;; '90.0%' ;; '9.99'
$amount := 0 ;; 5 ;; (-42) ;; 1234567 ;; 0.5 ;; (-0.256) ;; 1234.5::float8
to_char($amount, $picture)
$array := ARRAY[1, 2, NULL] ;; '{}'::int[] ;; '{3, 7}'::int[] ;; ARRAY[1.5, 7] ;; NULL::int[]
$array
$int = ANY ($array)
cardinality($array), array_length(ARRAY[1], 1), array_upper(ARRAY[1], 2), array_lower(ARRAY[4], 1)
($array)[2]
array_to_string($array, '-')
array_position(ARRAY[4, 7], 7), ARRAY[1] || ARRAY[2], array_append(ARRAY[1], 2)
