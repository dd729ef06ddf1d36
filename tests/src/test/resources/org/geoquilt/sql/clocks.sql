SELECT (1.0 / 6 || ' hours')::interval, (k / 7.0 || ' minutes')::interval, (-2 / 3.0 || ' days')::interval FROM a
  -- (interval interval, interval interval, interval interval) [00:10:00|00:00:08.571429|-16:00:00, 00:10:00|00:00:08.571429|-16:00:00, 00:10:00|00:00:17.142857|-16:00:00, 00:10:00|00:00:25.714286|-16:00:00, 00:10:00|00:00:25.714286|-16:00:00, 00:10:00|null|-16:00:00]
SELECT '0.5000000000000000000000001 years'::interval, '000000000000000000000012 hours'::interval, '.2500000000000000000009 weeks'::interval
  -- (interval interval, interval interval, interval interval) [6 mons|12:00:00|1 day 18:00:00]
SELECT '01:02:03.45000000000000000000007'::interval, '00000000000001:30'::interval, 'PT0.25000000000000000000001H'::interval
  -- (interval interval, interval interval, interval interval) [01:02:03.45|01:30:00|00:15:00]
SELECT '3 4 hours'::interval, '3 -4:00'::interval, '1-2 3 4:05'::interval, '1h30m'::interval, '2 days 5'::interval
  -- (interval interval, interval interval, interval interval, interval interval, interval interval) [3 days 04:00:00|3 days -04:00:00|1 year 2 mons 3 days 04:05:00|01:30:00|2 days 00:00:05]
SELECT '1999-01-08'::interval
  -- error 22007
SELECT '2.5.1 minutes'::interval
  -- error 22007
SELECT '3 4 minutes'::interval
  -- error 22007
SELECT '1 day-2 hours'::interval
  -- error 22007
SELECT '1:30-2 days'::interval
  -- (interval interval) [-2 days +01:30:00]
SELECT date_trunc(unit, t, 'America/New_York') FROM unnest(ARRAY['second', 'minute', 'hour', 'day']) unit, unnest(ARRAY[timestamptz '2022-11-06 05:40:30.5Z', '2022-11-06 06:40:30.5Z', '2022-03-13 07:10Z']) t
  -- (date_trunc timestamptz) [2022-03-13 05:00:00+00, 2022-03-13 07:00:00+00, 2022-03-13 07:10:00+00, 2022-03-13 07:10:00+00, 2022-11-06 04:00:00+00, 2022-11-06 04:00:00+00, 2022-11-06 05:00:00+00, 2022-11-06 05:40:00+00, 2022-11-06 05:40:30+00, 2022-11-06 06:00:00+00, 2022-11-06 06:40:00+00, 2022-11-06 06:40:30+00]
SELECT date_trunc('hour', t, 'Australia/Lord_Howe'), date_trunc('hour', t, 'Asia/Kathmandu') FROM generate_series(timestamptz '2022-04-02 14:10Z', '2022-04-02 15:40Z', '30 minutes') t
  -- (date_trunc timestamptz, date_trunc timestamptz) [2022-04-02 14:00:00+00|2022-04-02 13:15:00+00, 2022-04-02 14:00:00+00|2022-04-02 14:15:00+00, 2022-04-02 14:30:00+00|2022-04-02 14:15:00+00, 2022-04-02 15:30:00+00|2022-04-02 15:15:00+00]
SELECT t AT TIME ZONE z FROM unnest(ARRAY['Europe/Stockholm', 'Europe/Amsterdam', 'Atlantic/Reykjavik', 'Asia/Kuala_Lumpur', 'Europe/Berlin']) z, unnest(ARRAY[timestamptz '1850-01-01Z', '1938-07-01Z', '1947-07-01Z', '1990-07-01Z']) t
  -- (timezone timestamp) [1849-12-31 22:32:00, 1850-01-01 00:19:32, 1850-01-01 00:53:28, 1850-01-01 01:12:12, 1850-01-01 06:46:46, 1938-06-30 23:00:00, 1938-07-01 01:00:00, 1938-07-01 01:00:00, 1938-07-01 01:20:00, 1938-07-01 07:20:00, 1947-07-01 00:00:00, 1947-07-01 01:00:00, 1947-07-01 01:00:00, 1947-07-01 02:00:00, 1947-07-01 07:30:00, 1990-07-01 00:00:00, 1990-07-01 02:00:00, 1990-07-01 02:00:00, 1990-07-01 02:00:00, 1990-07-01 08:00:00]
SELECT t AT TIME ZONE 'Europe/Oslo' FROM unnest(ARRAY[timestamp '1961-03-19 02:30', '1961-09-17 02:30', '1961-07-01']) t
  -- (timezone timestamptz) [1961-03-19 01:30:00+00, 1961-06-30 22:00:00+00, 1961-09-17 01:30:00+00]
SELECT '1962-07-01 12:00 Europe/Oslo'::timestamptz, date_trunc('day', timestamptz '1962-07-01 22:30Z', 'Europe/Oslo')
  -- (timestamptz timestamptz, date_trunc timestamptz) [1962-07-01 10:00:00+00|1962-07-01 22:00:00+00]
SELECT '1 hour30'::interval
  -- error 22007
SELECT '5 ago'::interval
  -- error 22007
SELECT (1 / 7.0 || ' months')::interval a, '0.123456789 weeks'::interval b, '-2.0000005 days'::interval c, '1.3 years'::interval d
  -- (a interval, b interval, c interval, d interval) [4 days 06:51:25.714286|20:44:26.665987|-2 days -00:00:00.0432|1 year 4 mons]
