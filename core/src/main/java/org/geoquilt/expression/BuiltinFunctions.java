package org.geoquilt.expression;

import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.OidNames;
import org.geoquilt.expression.function.RaiseError;
import org.geoquilt.expression.function.RecordFields;
import org.geoquilt.expression.function.SequenceCalls;
import org.geoquilt.expression.function.SessionCallback;
import org.geoquilt.expression.function.array.ArrayFunctions;
import org.geoquilt.expression.function.comparison.ComparisonOperators;
import org.geoquilt.expression.function.json.JsonConstructors;
import org.geoquilt.expression.function.json.JsonOperators;
import org.geoquilt.expression.function.math.ArithmeticOperators;
import org.geoquilt.expression.function.math.MathFunctions;
import org.geoquilt.expression.function.math.NumericFunctions;
import org.geoquilt.expression.function.raster.ClipCall;
import org.geoquilt.expression.function.raster.PixelValues;
import org.geoquilt.expression.function.raster.RasterAccessors;
import org.geoquilt.expression.function.raster.RasterStatistics;
import org.geoquilt.expression.function.spatial.BufferFunctions;
import org.geoquilt.expression.function.spatial.ClusteringFunctions;
import org.geoquilt.expression.function.spatial.DumpFunctions;
import org.geoquilt.expression.function.spatial.GeometryAccessors;
import org.geoquilt.expression.function.spatial.GeometryConstructors;
import org.geoquilt.expression.function.spatial.GeometryEditors;
import org.geoquilt.expression.function.spatial.GeometryFormats;
import org.geoquilt.expression.function.spatial.GeometryMeasures;
import org.geoquilt.expression.function.spatial.GeometryProcessing;
import org.geoquilt.expression.function.spatial.GridFunctions;
import org.geoquilt.expression.function.spatial.H3Functions;
import org.geoquilt.expression.function.spatial.HullFunctions;
import org.geoquilt.expression.function.spatial.LinearReferencingFunctions;
import org.geoquilt.expression.function.spatial.LineworkFunctions;
import org.geoquilt.expression.function.spatial.PartitioningFunctions;
import org.geoquilt.expression.function.spatial.SimplificationFunctions;
import org.geoquilt.expression.function.spatial.SpatialPredicates;
import org.geoquilt.expression.function.spatial.TransformFunctions;
import org.geoquilt.expression.function.spatial.VectorTileFunctions;
import org.geoquilt.expression.function.text.ByteFunctions;
import org.geoquilt.expression.function.text.CatalogValueFunctions;
import org.geoquilt.expression.function.text.FormatFunctions;
import org.geoquilt.expression.function.text.PatternFunctions;
import org.geoquilt.expression.function.text.TextFunctions;
import org.geoquilt.expression.function.time.TimeFunctions;

/**
 * The one list of the families of built-in functions and operators.
 *
 * <p>A new function is a call of {@link FunctionRegistry#define} in the {@code defineIn} method of
 * its family, in the package under {@code function} that is named for its subject. A new family
 * needs a line here as well.
 */
public final class BuiltinFunctions {
  public static final FunctionRegistry REGISTRY = defineAll();

  private BuiltinFunctions() {}

  private static FunctionRegistry defineAll() {
    FunctionRegistry registry = new FunctionRegistry();
    ComparisonOperators.defineIn(registry);
    RaiseError.defineIn(registry);
    SessionCallback.defineIn(registry);
    SequenceCalls.defineIn(registry);
    OidNames.defineIn(registry);
    RecordFields.defineIn(registry);

    ArithmeticOperators.defineIn(registry);
    MathFunctions.defineIn(registry);
    NumericFunctions.defineIn(registry);

    TextFunctions.defineIn(registry);
    FormatFunctions.defineIn(registry);
    ByteFunctions.defineIn(registry);
    CatalogValueFunctions.defineIn(registry);
    PatternFunctions.defineIn(registry);

    TimeFunctions.defineIn(registry);
    ArrayFunctions.defineIn(registry);
    JsonConstructors.defineIn(registry);
    JsonOperators.defineIn(registry);

    DumpFunctions.defineIn(registry);
    GridFunctions.defineIn(registry);
    H3Functions.defineIn(registry);
    VectorTileFunctions.defineIn(registry);
    HullFunctions.defineIn(registry);
    LineworkFunctions.defineIn(registry);
    ClusteringFunctions.defineIn(registry);
    GeometryConstructors.defineIn(registry);
    GeometryEditors.defineIn(registry);
    GeometryFormats.defineIn(registry);
    GeometryAccessors.defineIn(registry);
    SpatialPredicates.defineIn(registry);
    GeometryMeasures.defineIn(registry);
    GeometryProcessing.defineIn(registry);
    PartitioningFunctions.defineIn(registry);
    BufferFunctions.defineIn(registry);
    LinearReferencingFunctions.defineIn(registry);
    SimplificationFunctions.defineIn(registry);
    TransformFunctions.defineIn(registry);
    RasterAccessors.defineIn(registry);
    PixelValues.defineIn(registry);
    ClipCall.defineIn(registry);
    RasterStatistics.defineIn(registry);
    return registry;
  }
}
