package org.geoquilt.sql.analyzer;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.calcite.config.CalciteConnectionConfig;
import org.apache.calcite.jdbc.CalciteSchema;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeSystem;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.runtime.CalciteException;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TableName;

/**
 * A query as Calcite's relational operators, and the names of its columns.
 *
 * @param unread each converts a query of WITH that nothing reads, or refuses to
 */
public record RelationalAlgebra(RelNode root, List<String> names, List<Supplier<RelNode>> unread) {
  private static final RelDataTypeFactory TYPES = new SqlTypeFactoryImpl(RelDataTypeSystem.DEFAULT);
  private static final RexBuilder EXPRESSIONS = new RexBuilder(TYPES);
  private static final HepProgram NO_RULES = HepProgram.builder().build();

  /**
   * Validates and converts a query, whose tree is changed on the way.
   *
   * @param tables each table that the query may name
   */
  public static RelationalAlgebra of(
      SqlNode query, NodeFactory nodes, Map<TableName, SourceTable> tables) {
    CalciteSchema schema = CalciteSchema.createRootSchema(false, false);
    tables.forEach((name, source) -> schema.add(name.key(), new UntypedTable(source)));
    CalciteCatalogReader catalog =
        new CalciteCatalogReader(schema, List.of(), TYPES, CalciteConnectionConfig.DEFAULT);
    Validator validator = new Validator(catalog, TYPES, nodes, tables);
    RelOptCluster cluster = RelOptCluster.create(new HepPlanner(NO_RULES), EXPRESSIONS);
    try {
      new AggregateLevels(nodes, tables).resolve(query);
      SqlNode valid = validator.validate(query);
      AlgebraConverter converter = new AlgebraConverter(validator, catalog, cluster);
      return new RelationalAlgebra(
          converter.convert(valid),
          validator.getValidatedNodeType(valid).getFieldNames(),
          converter.unread().stream()
              .<Supplier<RelNode>>map(
                  item -> () -> new AlgebraConverter(validator, catalog, cluster).convert(item))
              .toList());
    } catch (CalciteException e) {
      throw ValidationErrors.translate(e);
    } catch (AssertionError e) {
      // Calcite throws this even with assertions off. It must end the statement, not the
      // connection.
      throw new IllegalStateException("Calcite could not convert the query", e);
    }
  }
}
