-- RastersAgainstPostgisTest asks each line. PostGIS 3.3 crashes if ST_Clip is given any bands but the first ones in their order.
SELECT id, rast, rast::bytea, ST_AsBinary(rast), ST_AsHexWKB(rast), ST_RastFromWKB(ST_AsWKB(rast)), ST_RastFromHexWKB(rast::text) FROM pairs ORDER BY id
SELECT id, ST_ConvexHull(rast), ST_Envelope(rast), rast::geometry, ST_SRID(rast), ST_IsEmpty(rast), (ST_MetaData(rast)).* FROM pairs ORDER BY id
SELECT id, ST_Width(rast), ST_Height(rast), ST_NumBands(rast), ST_ScaleX(rast), ST_ScaleY(rast), ST_SkewX(rast), ST_SkewY(rast), ST_UpperLeftX(rast), ST_UpperLeftY(rast), ST_PixelWidth(rast), ST_PixelHeight(rast) FROM pairs ORDER BY id
SELECT id, ST_BandPixelType(rast), ST_BandPixelType(rast, 2), ST_BandNoDataValue(rast), ST_BandNoDataValue(rast, band => 3), ST_BandPath(rast), ST_HasNoBand(rast, 2), ST_BandIsNoData(rast), ST_BandIsNoData(rast, true), ST_BandIsNoData(rast, 2, true) FROM pairs ORDER BY id
SELECT id, b.* FROM pairs, ST_BandMetaData(rast, 2) b ORDER BY id
SELECT id, ST_WorldToRasterCoord(rast, pt), ST_WorldToRasterCoordX(rast, pt), ST_WorldToRasterCoordY(rast, ST_X(pt), ST_Y(pt)), (ST_RasterToWorldCoord(rast, 2, -3)).*, ST_RasterToWorldCoordX(rast, 5, 1), ST_RasterToWorldCoordY(rast, 5, 2) FROM pairs ORDER BY id
SELECT id, ST_Intersects(rast, geom), ST_Intersects(pt, rast), rast && geom, geom && rast, rast ~ pt FROM pairs ORDER BY id

SELECT id, ST_Value(rast, pt), ST_Value(rast, pt, false), ST_Value(rast, ST_NumBands(rast), pt), ST_Value(rast, 0, pt), ST_Value(rast, pt, exclude_nodata_value => false) FROM pairs ORDER BY id
SELECT id, ST_Value(rast, 1, pt, resample => 'bilinear'), ST_Value(rast, 1, pt, false, 'Bilinear') FROM pairs WHERE ST_BandNoDataValue(rast) IS NOT NULL ORDER BY id
SELECT id, ST_Value(rast, 1, 1), ST_Value(rast, id % 7, id % 5, false), ST_Value(rast, 2, id % 7, 2), ST_Value(rast, band => 3, x => 2, y => 1, exclude_nodata_value => false) FROM pairs ORDER BY id

SELECT id, ST_MetaData(ST_Clip(rast, geom)) FROM pairs ORDER BY id
SELECT id, ST_Clip(rast, geom) FROM pairs ORDER BY id
SELECT id, ST_Clip(rast, geom, false), ST_Clip(rast, geom, nodataval => 2, crop => false) FROM pairs WHERE ST_Intersects(rast, geom) ORDER BY id
SELECT id, ST_Clip(rast, geom, -7.5), ST_Clip(rast, geom, ARRAY[300, NULL, 1]), ST_Clip(rast, 1, geom, true), ST_Clip(rast, 1, geom, 1, true), ST_Clip(rast, ARRAY[1, 2], geom) FROM pairs ORDER BY id
SELECT id, ST_Clip(rast, ST_SetSRID(geom, 4326), 0), ST_Clip(rast, NULL::geometry), ST_Clip(ST_Clip(rast, geom, 0), ST_Envelope(geom), 0) FROM pairs WHERE ST_SkewX(rast) = 0 AND ST_Dimension(geom) = 0 AND id % 2 = 0 ORDER BY id

SELECT id, (ST_SummaryStats(rast)).* FROM pairs ORDER BY id
SELECT id, ST_SummaryStats(rast, false), ST_SummaryStats(rast, 2), ST_SummaryStats(rast, nband => 1, exclude_nodata_value => false), ST_SummaryStats(rast, nband => 3) FROM pairs ORDER BY id
SELECT id, s.* FROM pairs, LATERAL ST_SummaryStats(ST_Clip(rast, geom)) s ORDER BY id
SELECT id, (stats).* FROM (SELECT id, ST_SummaryStats(ST_Clip(rast, geom), 2, false) AS stats FROM pairs) each ORDER BY id
SELECT id, ST_SummaryStats(ST_Clip(rast, geom, 3)), ST_SummaryStats(ST_Clip(rast, geom, false)) FROM pairs WHERE ST_Intersects(rast, geom) ORDER BY id
SELECT id % 40, (ST_SummaryStatsAgg(rast, 1, true)).*, ST_SummaryStatsAgg(rast, false, 1), ST_SummaryStatsAgg(ST_Clip(rast, geom), 1, true, 1) FROM pairs WHERE ST_BandPixelType(rast) NOT LIKE '%F' OR id < 0 GROUP BY 1 ORDER BY 1
SELECT id, ST_SummaryStatsAgg(rast, 2, true), ST_SummaryStatsAgg(rast, 1, true) FILTER (WHERE id % 2 = 0) FROM pairs GROUP BY 1 ORDER BY 1

SELECT id, c.* FROM pairs, ST_ValueCount(rast) WITH ORDINALITY c ORDER BY id, ordinality
SELECT id, c FROM pairs, ST_ValueCount(rast, 1, 1.0) c ORDER BY id
SELECT id, c.* FROM pairs, ST_ValueCount(ST_Clip(rast, geom)) WITH ORDINALITY c ORDER BY id, ordinality
SELECT id, c.* FROM pairs, ST_ValueCount(ST_Clip(rast, geom), 2, false) WITH ORDINALITY c ORDER BY id, ordinality
SELECT id, c.* FROM pairs, ST_ValueCount(rast, 1, true, NULL::float8[], (ARRAY[0.1, 1, 10, 0.25, 300])[id % 5 + 1]) WITH ORDINALITY c ORDER BY id, ordinality
SELECT id, c.* FROM pairs, ST_ValueCount(ST_Clip(rast, geom), ARRAY[1, NULL, 0, 1, 3]) WITH ORDINALITY c ORDER BY id, ordinality
SELECT id, c.* FROM pairs, ST_ValueCount(rast, exclude_nodata_value => false, roundto => 100) WITH ORDINALITY c ORDER BY id, ordinality
SELECT id, ST_ValueCount(rast, 1, 1), ST_ValueCount(rast, 0.0), ST_ValueCount(rast, 2, false, 1), ST_ValueCount(rast, 1, 0, 1000) FROM pairs ORDER BY id
SELECT (pvc).value, sum((pvc).count) FROM (SELECT ST_ValueCount(rast) AS pvc FROM cover) counts GROUP BY 1 ORDER BY 1
WITH counts AS (SELECT rid, ST_ValueCount(rast, 2) AS pvc FROM cover) SELECT rid, (pvc).* FROM counts ORDER BY 1, 2
SELECT rid, (ST_ValueCount(rast)).* FROM cover ORDER BY 1, 2

SELECT s.id, c.rid, ST_Value(c.rast, s.geom), ST_Value(c.rast, 2, s.geom, false) FROM spots s LEFT JOIN cover c ON ST_Intersects(c.rast, s.geom) ORDER BY 1, 2
SELECT ST_Value(c.rast, s.geom), count(*), count(c.rast) FROM spots s JOIN cover c ON ST_Intersects(s.geom, c.rast) GROUP BY 1 ORDER BY 1
SELECT s.id, (SELECT max(ST_Value(c.rast, s.geom)) FROM cover c WHERE ST_Intersects(c.rast, s.geom)) FROM spots s ORDER BY 1
SELECT z.id, (ST_SummaryStatsAgg(ST_Clip(c.rast, z.geom), 2, true)).* FROM zones z LEFT JOIN cover c ON ST_Intersects(c.rast, z.geom) GROUP BY 1 ORDER BY 1
SELECT z.id, v.value, sum(v.count) FROM zones z JOIN cover c ON c.rast && z.geom, LATERAL ST_ValueCount(ST_Clip(c.rast, z.geom)) v GROUP BY 1, 2 ORDER BY 1, 2
SELECT c.rid, count(z.id) FROM zones z FULL JOIN cover c ON ST_Intersects(z.geom, c.rast) AND z.id = c.rid GROUP BY 1 ORDER BY 1
SELECT a.rid, b.rid, ST_Value(b.rast, 1, 1) FROM cover a JOIN cover b ON ST_Intersects(a.rast, b.rast) ORDER BY 1, 2
SELECT z.id, count(*), sum(ST_Value(c.rast, s.geom)) FROM zones z JOIN spots s ON ST_Contains(z.geom, s.geom) JOIN cover c ON ST_Intersects(c.rast, s.geom) GROUP BY 1 ORDER BY 1
SELECT rid FROM cover c WHERE NOT EXISTS (SELECT FROM zones z WHERE ST_Intersects(c.rast, z.geom) AND z.id % 3 = 0) ORDER BY 1
SELECT ST_SummaryStatsAgg(ST_Clip(rast, area), 1, true) FROM cover, ST_Buffer(ST_Point(0.1, 0.2, 3857), 17, 2) area WHERE ST_Intersects(rast, area)
SELECT s.id, n.rid FROM spots s, LATERAL (SELECT rid FROM cover ORDER BY ST_ConvexHull(rast) <-> s.geom, rid LIMIT 1) n WHERE s.id < 200 ORDER BY 1
SELECT rid, ST_SummaryStatsAgg(rast, 1, true) OVER (ORDER BY rid ROWS 2 PRECEDING) FROM cover ORDER BY 1
SELECT p.id, count(*) FROM pairs p JOIN spots s ON ST_Intersects(p.rast, s.geom) WHERE ST_Value(p.rast, s.geom) > 0 GROUP BY 1 ORDER BY 1
