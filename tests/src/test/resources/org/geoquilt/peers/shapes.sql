-- Geometry and geography. Corpus.java describes the format.
$point := 'POINT(1 1)'::geometry ;; 'POINT(4 2)'::geometry
$line := 'LINESTRING(0 0,4 0,4 4)'::geometry ;; 'LINESTRING(-1 1,2 1.5,3 1.25,9 3)'::geometry
$area := 'POLYGON((0 0,4 0,4 4,0 4,0 0))'::geometry ;; 'POLYGON((-2 -2,7 -1,8 8,3 7.9,-1 8,-2 -2),(0.5 0.5,0.5 3,3 3,0.5 0.5))'::geometry
  ;; 'MULTIPOLYGON(((4 0,6 0,6 2,4 2,4 0)),((2 3,5 3,3 6,2 3)))'::geometry
$solid := $point ;; $line ;; $area ;; 'MULTIPOINT(1 1,9 9,0 4)'::geometry ;; 'MULTILINESTRING((0 0,2 2),(2 2,5 2))'::geometry
$empty := 'POINT EMPTY'::geometry ;; 'LINESTRING EMPTY'::geometry ;; 'POLYGON EMPTY'::geometry ;; 'MULTIPOLYGON EMPTY'::geometry ;; 'GEOMETRYCOLLECTION EMPTY'::geometry
$flat := $solid ;; 'POLYGON EMPTY'::geometry
$shape := $solid ;; $empty ;; 'GEOMETRYCOLLECTION(POINT(9 1),LINESTRING(0 0,1 2),POLYGON((2 2,3 2,3 3,2 2)))'::geometry ;; 'SRID=3857;LINESTRING(0 0,1 0,1 1,0 0)'::geometry ;; NULL::geometry
$measured := 'POINT Z (1 2 3)'::geometry ;; 'POINTM(1 2 3)'::geometry ;; 'SRID=4326;POINT(1 2 3 4)'::geometry ;; 'LINESTRING ZM (0 0 1 2,1 1 3 4)'::geometry ;; 'MULTIPOINT M ((1 2 3),(4 5 6))'::geometry
  ;; 'POLYGON((0 0 1,1 0 2,1 1 3,0 0 1))'::geometry ;; 'GEOMETRYCOLLECTION Z (POINT Z (1 2 3))'::geometry ;; 'GEOMETRYCOLLECTIONM(POINTM(1 2 3))'::geometry ;; 'POINT Z EMPTY'::geometry ;; 'MULTIPOLYGON ZM EMPTY'::geometry ;; 'LINESTRING M EMPTY'::geometry
$any := $shape ;; $measured

-- In and out
$written := 'point ( 1  2 )' ;; 'SRID=4326;MULTIPOINT((1 2),EMPTY,3 4)' ;; 'srid=0;POINT(-1e3 .5)' ;; 'POINT(1)' ;; 'POINT(1 2' ;; 'POINT(1 2) x' ;; 'POINT Z (1 2)' ;; 'LINESTRING(0 0,1 1 1)' ;; 'CIRCLE(1 2)' ;; ''
  ;; 'LINESTRING(0 0)' ;; 'POLYGON((0 0,1 0,1 1,0 1))' ;; 'POLYGON((0 0,1 0,0 0))' ;; 'MULTIPOLYGON(EMPTY,((0 0,1 0,1 1,0 0)))' ;; 'GEOMETRYCOLLECTION(POINT EMPTY,GEOMETRYCOLLECTION(POINT(1 2)))'
  ;; '00000000013FF00000000000004000000000000000' ;; '01e9030000000000000000f03f00000000000000400000000000000840' ;; '0102000000FFFFFF7F' ;; '010' ;; 'POINT(-0 190)'
$written::geometry
$written::geography
ST_AsText($written::geometry)
$output := ST_AsText ;; ST_AsEWKT ;; ST_AsBinary ;; ST_AsEWKB ;; ST_AsHEXEWKB ;; ST_AsGeoJSON ;; geometry ;; geography ;; box2d ;; GeometryType ;; ST_GeometryType ;; ST_SRID ;; ST_NDims ;; ST_CoordDim ;; ST_Zmflag ;; ST_Force2D ;; ST_Force3D ;; ST_Multi ;; ST_FlipCoordinates
$output($any)
ST_AsBinary($measured, 'XDR')
ST_GeomFromWKB(ST_AsBinary($any), 4326)
ST_GeomFromEWKB($any::bytea)
ST_GeomFromText(ST_AsText($any), 2263)
ST_GeomFromGeoJSON(ST_AsGeoJSON($solid))
ST_PointFromText('POINT(1 2)', 4326), ST_PolygonFromText('POINT(1 2)'), ST_GeogFromText('POINT(1 2)'), ST_GeomFromEWKT('SRID=3857;POINT(1 2)')
$ordinate := 0.1 ;; 0.30000000000000004 ;; -122.41941550000001 ;; 1e-8 ;; 1.5e-9 ;; 1e15 ;; 123456789012345.6 ;; 1.2345678901234567e20 ;; 2.5 ;; -0.000049 ;; 0.125
$decimals := 0 ;; 2 ;; 4 ;; 15 ;; 20
ST_AsText(ST_Point($ordinate, 1), $decimals)
ST_AsGeoJSON(ST_Point($ordinate, 1, 4326))
$modifier := Point ;; Point, 4326 ;; PointZ ;; Geometry, 3857 ;; Polygon
$any::geometry($modifier)
$solid::box2d::geometry
'BOX(3 4,1 2)'::box2d, ST_XMax('BOX(3 4,1 2)'::box2d), ST_Expand('BOX(3 4,1 2)'::box2d, 1), ST_MakeBox2D(ST_Point(1, 2), ST_Point(3, 4))
ST_GeoHash(ST_Point(-122.4194, 37.7749, 4326), $decimals)

-- Accessors and constructors
$accessor := ST_Dimension ;; ST_IsEmpty ;; ST_IsCollection ;; ST_IsValid ;; ST_IsSimple ;; ST_IsClosed ;; ST_IsRing ;; ST_NPoints ;; ST_NRings ;; ST_NumGeometries ;; ST_NumPoints ;; ST_NumInteriorRings
  ;; ST_X ;; ST_Y ;; ST_Z ;; ST_M ;; ST_XMin ;; ST_YMax ;; ST_StartPoint ;; ST_EndPoint ;; ST_ExteriorRing ;; ST_Envelope ;; ST_Reverse ;; ST_CollectionExtract ;; ST_ForceRHR ;; ST_ForcePolygonCCW ;; ST_Points
$accessor($any)
$index := -1 ;; 0 ;; 1 ;; 2 ;; 3
$indexed := ST_PointN ;; ST_GeometryN ;; ST_InteriorRingN ;; ST_SetSRID ;; ST_Expand
$indexed($shape, $index)
$dimension := 1 ;; 2 ;; 3
ST_CollectionExtract($shape, $dimension)
ST_MakePoint(1, 2), ST_MakePoint(1, 2, 3), ST_MakePoint(1, 2, 3, 4), ST_MakePointM(1, 2, 3), ST_PointZ(1, 2, 3, 4326), ST_MakeEnvelope(0, 1, 2.5, 3, 4326)
~0 ST_AsEWKT(ST_TileEnvelope(3, 2, 5))
ST_Collect($shape, $flat)
$piece := $point ;; $line ;; 'LINESTRING(4 4,5 5)'::geometry
ST_MakeLine($piece, $piece)
ST_MakeLine(ARRAY[ST_Point(0, 0), NULL, ST_Point(1, 1)]), ST_MakePolygon('LINESTRING(0 0,1 0,1 1,0 0)')
ST_Collect(ARRAY[ST_Point(0, 0), NULL, ST_Point(1, 1)]), ST_Area(ST_Union(ARRAY[ST_MakeEnvelope(0, 0, 2, 2), ST_MakeEnvelope(1, 1, 3, 3)]))
SELECT ST_MakeLine(array_agg(ST_Point(x, 1) ORDER BY x DESC)) FROM generate_series(1, 3) AS x
ST_Translate($any, 1.5, -2)
ST_Scale($shape, 2, 3)
ST_ShiftLongitude($solid)
~1e-12 ST_AsEWKT(ST_Segmentize($any, 0.7))
$solid && ST_SetSRID('BOX3D(0 0, 2 2)'::box3d, 4326)
~1e-12 ST_AsEWKT(ST_Rotate($solid, 0.5)), ST_AsText(ST_Affine(ST_Point(1, 2), 1, 2, 3, 4, 5, 6))
$broken := 'POLYGON((0 0,2 2,2 0,0 2,0 0))'::geometry ;; 'POLYGON((0 0,4 0,4 4,0 4,0 0),(5 5,6 5,6 6,5 5))'::geometry
ST_IsValid($broken)
ST_IsValidReason($broken), ST_IsValidReason('POINT(1 1)'::geometry)
$worse := $broken ;; 'MULTIPOLYGON(((0 0,4 0,4 4,0 4,0 0)),((2 2,6 2,6 6,2 6,2 2)))' ;; 'POLYGON((0 0,4 0,4 4,8 8,4 4,0 4,0 0))' ;; 'POLYGON((0 0,1 1,2 2,0 0))' ;; 'LINESTRING(1 1,1 1)'
  ;; 'POLYGON((0 0,4 0,4 4,0 4,0 0),(2 2,6 2,6 3,2 3,2 2))' ;; 'POLYGON((0 0,9 0,9 9,0 9,0 0),(1 1,8 1,8 8,1 8,1 1),(2 2,3 2,3 3,2 2))' ;; 'MULTIPOLYGON(((0 0,2 0,2 2,0 2,0 0)),((2 0,4 0,4 2,2 2,2 0)))'
ST_AsText(ST_Normalize(ST_MakeValid($worse)))
ST_MakeValid($solid)

-- Predicates and measures
$predicate := ST_Intersects ;; ST_Disjoint ;; ST_Contains ;; ST_ContainsProperly ;; ST_Within ;; ST_Covers ;; ST_CoveredBy ;; ST_Touches ;; ST_Overlaps ;; ST_Crosses ;; ST_Equals ;; ST_OrderingEquals
$predicate($flat, $flat)
ST_Relate($solid, $solid)
ST_Relate($solid, $area, 'T*F**F***'), ST_RelateMatch('101202FFF', 'TTTTTTFFF')
$boxes := && ;; ~ ;; @ ;; ~= ;; =
$flat $boxes $solid
ST_Point(1, 1) && ST_Point(1.00000001, 1), ST_Point(1, 1) && ST_Point(1.000001, 1)
ST_Intersects($shape, 'POINT(1 0)')
ST_DWithin($shape, $flat, 1)
~0 ST_Distance($shape, $flat)
~0 $solid <-> $solid
~0 ST_HausdorffDistance($solid, $solid)
$measure := ST_Area ;; ST_Length ;; ST_Perimeter
~0 $measure($any)
~0 ST_Azimuth($point, $point)

-- New shapes. Where a ring starts, and the order of parts, are not compared.
$derived := ST_Centroid ;; ST_PointOnSurface ;; ST_ConvexHull ;; ST_Boundary ;; ST_UnaryUnion
~1e-12 ST_AsEWKT(ST_Normalize($derived($solid)))
~1e-12 ST_AsEWKT(ST_Centroid($shape))
$overlay := ST_Intersection ;; ST_Difference ;; ST_Union ;; ST_SymDifference
~1e-12 ST_AsEWKT(ST_Normalize($overlay($flat, $flat)))
~1e-12 ST_Area($overlay($shape, $area))
$style := 8 ;; 2 ;; 'endcap=flat join=mitre' ;; 'endcap=square quad_segs=4'
~1e-9 ST_Area(ST_Buffer($shape, 0.5, $style))
~1e-9 ST_AsEWKT(ST_Normalize(ST_Buffer($point, 1))), ST_AsText(ST_Buffer('POINT(0 0)'::geometry, -1))
$tolerance := 0 ;; 0.5 ;; 3 ;; 20
ST_Simplify($shape, $tolerance)
ST_Simplify($solid, $tolerance, true)
ST_AsText(ST_SnapToGrid($solid, $tolerance))
ST_SimplifyPreserveTopology($shape, $tolerance)
ST_AsText(ST_Normalize(ST_ReducePrecision($area, 1)))
ST_AsText(ST_LineMerge('MULTILINESTRING((0 0,2 2),(2 2,5 2))'))
~1e-12 ST_AsText(ST_ClosestPoint($solid, 'POINT(20 1.1)')), ST_AsText(ST_ShortestLine('LINESTRING(0 0,4 1)', 'POINT(1 5)'))
$fraction := 0 ;; 0.3 ;; 1 ;; 2
~1e-12 ST_AsText(ST_LineInterpolatePoint($line, $fraction))
~1e-12 ST_AsText(ST_LineSubstring($line, $fraction, $fraction))
~1e-12 ST_LineLocatePoint($line, $point)

-- Projections: a millimetre, or a hundred-millionth of a degree
$projected := ST_Point(-74.006, 40.7128, 4326), 3857 ;; ST_Point(-74.006, 40.7128, 4326), 2263 ;; ST_Point(-74.006, 40.7128, 4326), 32618 ;; ST_Point(-74.006, 40.7128, 4326), 5070
  ;; ST_Point(13.4, 52.5, 4326), 3035 ;; ST_Point(13.4, 52.5, 4326), 25833 ;; ST_Point(2.35, 48.85, 4326), 2154 ;; ST_Point(30, -75, 4326), 3031 ;; ST_Point(-45, 75, 4326), 3413 ;; ST_Point(20, 10, 4326), 6933
  ;; ST_Point(151.2, -33.9, 4326), 3577 ;; ST_Point(174.8, -41.3, 4326), 2193 ;; ST_Point(10, 50, 4326), 3395 ;; ST_Point(-120, 38, 4326), 3310 ;; ST_Point(-120, 38, 4326), 26910 ;; ST_Point(-120, 38, 4326), 4269 ;; ST_Point(-100, 45, 4326), 2163 ;; ST_Point(-100, 55, 4326), 3347 ;; ST_Point(10, 50, 4326), 54009
  ;; ST_Point(1, 2), 3857 ;; ST_Point(1, 2, 4326), 99999
~0.001 ST_AsEWKT(ST_Transform($projected))
~1e-8 ST_AsEWKT(ST_Transform(ST_Transform($projected), 4326))
-- Between datums: a metre
$shifted := ST_Point(-1.5, 52, 4326), 27700 ;; ST_Point(5, 52, 4326), 28992 ;; ST_Point(8, 47, 4326), 2056 ;; ST_Point(9, 50, 4326), 31467 ;; ST_Point(4.5, 50.7, 4326), 31370
~1 ST_AsEWKT(ST_Transform($shifted))
$written := '+proj=stere +lat_0=45 +lon_0=10 +k=0.99 +datum=WGS84' ;; '+proj=aeqd +lat_0=90 +lon_0=10 +datum=WGS84 +units=km' ;; '+proj=aeqd +lat_0=40 +R=6371000' ;; '+proj=lcc +lat_1=44d30''N +lat_2=49 +lon_0=2d20''14"E +ellps=intl +to_meter=0.5'
  ;; '+proj=tmerc +lon_0=9 +lat_0=10 +R=6371000' ;; '+proj=tmerc +lon_0=9 +ellps=bessel +towgs84=598.1,73.7,418.2,0.202,0.045,-2.455,6.7' ;; '+proj=utm +zone=32 +south +datum=NAD83' ;; '+proj=cea +k_0=0.9 +ellps=GRS80' ;; '+proj=mill +ellps=WGS84'
  ;; '+proj=eqc +lat_0=5 +lat_ts=30 +pm=paris +ellps=clrk80ign' ;; '+proj=merc +lat_ts=20 +a=6378137 +b=6378137 +nadgrids=@null +wktext' ;; '+proj=cass +lon_0=9 +R=6371000' ;; '+proj=poly +lon_0=5 +lat_0=30 +datum=WGS84' ;; 'EPSG:3035' ;; 'ESRI:54009' ;; '+proj=longlat +pm=ferro +datum=WGS84'
~0.001 ST_AsEWKT(ST_Transform('SRID=4326;LINESTRING ZM (9 50 100 1, 12 48 -20 2)'::geometry, $written))
~1e-8 ST_AsEWKT(ST_Transform(ST_Point(10, 20), $written, 4326))
$raised := 'SRID=4326;POINT Z (9 50 800)'::geometry ;; 'SRID=4979;POINT Z (9 50 800)'::geometry ;; 'SRID=4326;POINT M (9 50 800)'::geometry ;; 'SRID=4326;POINT EMPTY'::geometry
~0.001 ST_AsEWKT(ST_Transform($raised, 4978))
~0.001 ST_AsEWKT(ST_Transform($raised, 32632))
~1e-6 ST_AsEWKT(ST_Transform('SRID=4978;POINT Z (4057796 642692 4863402)'::geometry, 4979))
~1 ST_AsEWKT(ST_Transform('SRID=4326;POINT Z (-1.5 52 800)'::geometry, 27700))

-- Geography: a millimetre, or a tenth of a square metre
$spot := 'POINT(0 0)'::geography ;; 'POINT(179.9 10)'::geography ;; 'POINT(-180 0.5)'::geography ;; 'POINT(20 90)'::geography ;; 'POINT(-122.4 37.8)'::geography ;; 'POINT(100 -85)'::geography
$place := $spot ;; 'LINESTRING(170 -5,-170 8,-160 8)'::geography ;; 'LINESTRING(-123 37,-122 38)'::geography ;; 'POLYGON((175 -3,-175 -3,-175 12,175 12,175 -3))'::geography
  ;; 'POLYGON((0 80,120 80,-120 80,0 80))'::geography ;; 'POLYGON((-125 35,-120 35,-120 40,-125 40,-125 35),(-122.5 37.7,-122.3 37.7,-122.3 37.9,-122.5 37.9,-122.5 37.7))'::geography ;; 'POINT EMPTY'::geography
~0.001 ST_Distance($place, $place)
~0.001 ST_Distance($spot, $place, false)
~0.001 $spot <-> $spot
ST_DWithin($place, $place, 1000000)
ST_Intersects($place, $place)
ST_Covers($place, $spot)
$place && $place
~0.01 $measure($place)
~0.001 ST_DistanceSphere($point, $solid)
~1e-9 ST_Azimuth('POINT(10 20)'::geography, $spot), ST_AsEWKT(ST_Project('POINT(10 20)'::geography, 100000, 1))
~0.1 ST_Area(ST_Buffer($spot, 1000))
ST_AsText(ST_Buffer('POINT EMPTY'::geography, 1))
~1e-8 ST_AsEWKT(ST_Normalize(ST_Buffer('POINT(-122.4 37.8)'::geography, 1000, 2)::geometry))
~1e-7 ST_AsEWKT(ST_Centroid($place))
