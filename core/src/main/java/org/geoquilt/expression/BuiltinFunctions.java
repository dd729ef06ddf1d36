package org.geoquilt.expression;

import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.expression.function.RaiseError;
import org.geoquilt.expression.function.RecordFields;
import org.geoquilt.expression.function.array.ArrayFunctions;
import org.geoquilt.expression.function.comparison.ComparisonOperators;
import org.geoquilt.expression.function.json.JsonConstructors;
import org.geoquilt.expression.function.json.JsonOperators;
import org.geoquilt.expression.function.math.ArithmeticOperators;
import org.geoquilt.expression.function.math.MathFunctions;
import org.geoquilt.expression.function.math.NumericFunctions;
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
import org.geoquilt.expression.function.spatial.HullFunctions;
import org.geoquilt.expression.function.spatial.LinearReferencingFunctions;
import org.geoquilt.expression.function.spatial.LineworkFunctions;
import org.geoquilt.expression.function.spatial.SimplificationFunctions;
import org.geoquilt.expression.function.spatial.SpatialPredicates;
import org.geoquilt.expression.function.spatial.TransformFunctions;
import org.geoquilt.expression.function.text.ByteFunctions;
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
    FunctionRegistry library = new FunctionRegistry();
    ComparisonOperators.defineIn(library);
    RaiseError.defineIn(library);
    RecordFields.defineIn(library);

    ArithmeticOperators.defineIn(library);
    MathFunctions.defineIn(library);
    NumericFunctions.defineIn(library);

    TextFunctions.defineIn(library);
    FormatFunctions.defineIn(library);
    ByteFunctions.defineIn(library);
    PatternFunctions.defineIn(library);

    TimeFunctions.defineIn(library);
    ArrayFunctions.defineIn(library);
    JsonConstructors.defineIn(library);
    JsonOperators.defineIn(library);

    DumpFunctions.defineIn(library);
    GridFunctions.defineIn(library);
    HullFunctions.defineIn(library);
    LineworkFunctions.defineIn(library);
    ClusteringFunctions.defineIn(library);
    GeometryConstructors.defineIn(library);
    GeometryEditors.defineIn(library);
    GeometryFormats.defineIn(library);
    GeometryAccessors.defineIn(library);
    SpatialPredicates.defineIn(library);
    GeometryMeasures.defineIn(library);
    GeometryProcessing.defineIn(library);
    BufferFunctions.defineIn(library);
    LinearReferencingFunctions.defineIn(library);
    SimplificationFunctions.defineIn(library);
    TransformFunctions.defineIn(library);
    return library;
  }
}
