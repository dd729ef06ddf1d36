-- Dates, timestamps and intervals. Corpus.java describes the format.
$written := '2020-02-29' ;; '2021-02-29' ;; '2020-1-5' ;; '20200105' ;; '2020/01/05' ;; '1/5/2020' ;; 'Jan 5, 2020' ;; '5 January 2020' ;; '05-Jan-2020' ;; '0044-03-15 BC' ;; '12345-01-01' ;; '0000-01-01' ;; '2020-13-01' ;; 'epoch' ;; 'soon' ;; ''
  ;; '2020-01-05 13:14:15' ;; '2020-01-05T13:14:15.25Z' ;; '2020-01-05 13:14' ;; '2020-01-05 24:00:00' ;; '2020-01-05 25:00:00' ;; '2020-01-05 10:61:00' ;; '2020-01-05 23:59:60' ;; '2020-01-05 1:02:03 PM' ;; '2020-01-05 13:14:15.1234565'
  ;; '2020-01-05 13:14:15+02' ;; '2020-01-05 13:14:15 -05:30' ;; '2020-01-05 13:14:15+0530' ;; '2020-01-05 13:14:15+5:30' ;; '2020-07-05 13:14:15 Europe/Berlin' ;; '2020-07-05 13:14:15 PST' ;; '2020-01-05 +00' ;; '2020/01/05 13:14:15+00' ;; '1969-12-31 23:59:59.5'
$kind := date ;; timestamp ;; timestamptz ;; timestamp(1)
CAST($written AS $kind)
$span := '1 day' ;; '1.5 years' ;; '2 mons -3 days 04:05:06.7' ;; '-1 year +2 days -00:00:01' ;; '90 minutes' ;; '1.5 weeks' ;; '0.3 months' ;; '100:00' ;; '3 4:05:06' ;; '1-2' ;; '@ 2 hours ago' ;; 'P1Y2M3DT4H5M6.5S' ;; '45' ;; '0' ;; '1 fortnight' ;; '500ms'
$span::interval
$date := DATE '2020-01-31' ;; DATE '2021-01-03' ;; DATE '1969-12-31' ;; DATE '2000-12-31' ;; DATE '0044-03-15 BC'
$stamp := TIMESTAMP '2020-02-29 13:14:15.678' ;; TIMESTAMP '1969-07-20 00:17:40' ;; TIMESTAMPTZ '2021-10-31 00:30:00+00'
$moment := $date ;; $stamp
$interval := INTERVAL '1 month' ;; INTERVAL '30 days' ;; INTERVAL '1 year 14 mons -2 days 25:01:02.5' ;; INTERVAL '-90 minutes' ;; INTERVAL '2' YEAR
$sign := + ;; -
$date $sign 45
45 + $date
$moment - $moment
$moment $sign $interval
$moment < $moment
$moment = '2020-01-31'
CAST($moment AS $kind)
date($moment)
age($moment, $moment)
$interval $sign $interval
$interval <= $interval
- $interval
$factor := 2 ;; 0.5 ;; 7 ;; (-1.3) ;; 0
$interval * $factor
$interval / $factor
$unit := microseconds ;; milliseconds ;; second ;; minute ;; hour ;; day ;; week ;; month ;; quarter ;; year ;; decade ;; century ;; millennium
$field := $unit ;; epoch ;; dow ;; isodow ;; doy ;; isoyear ;; timezone ;; moon
extract($field FROM $moment)
extract($unit FROM $interval)
extract(epoch FROM $interval)
date_part('$field', $moment)
date_trunc('$unit', $moment)
date_bin('15 minutes', $stamp, '2001-01-01')
$zone := 'UTC' ;; 'America/New_York' ;; 'europe/berlin' ;; 'EST' ;; 'Nowhere'
$stamp AT TIME ZONE $zone
TIMESTAMP '2021-03-28 02:30' AT TIME ZONE $zone, TIMESTAMP '2021-10-31 02:30' AT TIME ZONE 'Europe/Berlin'
make_date(2020, $factor::int, 29), make_timestamp(2020, 1, 2, 3, 4, 5.5), make_interval(1, 2, 3, 4, 5, 6, 7.5)
to_timestamp($factor * 1e9)
$picture := 'YYYY-MM-DD HH24:MI:SS.MS' ;; 'Month Mon MON mon Day Dy DAY' ;; 'FMMonth FMDDth, YYYY' ;; 'IYYY-"W"IW-ID' ;; 'YYYY"Q"Q' ;; 'HH12:MI am US' ;; 'DDD D WW W YY' ;; 'yyyy-mm TZ' ;; ''
to_char($moment, $picture)
to_date('05/01/2020', 'DD/MM/YYYY'), to_date('20200105', 'YYYYMMDD'), to_date('5 Jan 2020', 'DD Mon YYYY'), to_timestamp('2020-01-05 13:14', 'YYYY-MM-DD HH24:MI')
