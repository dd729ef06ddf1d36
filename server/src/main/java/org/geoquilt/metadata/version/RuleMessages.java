package org.geoquilt.metadata.version;

import com.google.common.collect.Lists;
import java.util.List;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.proto.CatalogProto;

/** The rules of tables as the messages of {@code catalog.proto}, and back. */
final class RuleMessages {
  private RuleMessages() {}

  static CatalogProto.RuleRun ruleRun(List<TableRule> rules) {
    return CatalogProto.RuleRun.newBuilder()
        .addAllRules(Lists.transform(rules, RuleMessages::message))
        .build();
  }

  static List<TableRule> rules(CatalogProto.RuleRun run) {
    return run.getRulesList().stream().map(RuleMessages::rule).toList();
  }

  static CatalogProto.Rule message(TableRule rule) {
    CatalogProto.Rule.Builder message = CatalogProto.Rule.newBuilder();
    switch (rule) {
      case TableRule.Key key ->
          message
              .getKeyBuilder()
              .setName(key.name())
              .addAllColumns(key.columns())
              .setPrimary(key.primary())
              .setOnlyIndex(!key.constraint())
              .setOid(key.oid());
      case TableRule.PlainIndex index -> message.setPlainIndex(message(index));
      case TableRule.Check check ->
          message.getCheckBuilder().setName(check.name()).setCondition(check.condition());
      case TableRule.Default given ->
          message
              .getDefaultValueBuilder()
              .setColumn(given.column())
              .setExpression(given.value())
              .addAllSequences(given.sequences());
      case TableRule.Generated made ->
          message.getGeneratedBuilder().setColumn(made.column()).setExpression(made.value());
      case TableRule.Identity identity when identity.always() ->
          message.setIdentityColumn(identity.column());
      case TableRule.Identity identity -> message.setIdentityByDefaultColumn(identity.column());
      case TableRule.EarlierSerial _ ->
          throw new IllegalArgumentException("only earlier formats have " + rule);
      case TableRule.Comment comment ->
          message.getCommentBuilder().setColumn(comment.column()).setText(comment.text());
      case TableRule.View view ->
          message
              .getViewBuilder()
              .setQuery(view.query())
              .addAllSources(Lists.transform(view.sources(), RuleMessages::message))
              .setMaterialised(view.materialised())
              .setReadable(view.readable());
    }
    return message.build();
  }

  static TableRule rule(CatalogProto.Rule rule) {
    CatalogProto.Rule.Key key = rule.getKey();
    CatalogProto.Rule.View view = rule.getView();
    return switch (rule.getKindCase()) {
      case KEY ->
          new TableRule.Key(
              key.getName(),
              key.getColumnsList(),
              key.getPrimary(),
              !key.getOnlyIndex(),
              key.getOid());
      case PLAIN_INDEX -> index(rule.getPlainIndex());
      case CHECK -> new TableRule.Check(rule.getCheck().getName(), rule.getCheck().getCondition());
      case DEFAULT_VALUE ->
          new TableRule.Default(
              rule.getDefaultValue().getColumn(),
              rule.getDefaultValue().getExpression(),
              rule.getDefaultValue().getSequencesList());
      case GENERATED ->
          new TableRule.Generated(
              rule.getGenerated().getColumn(), rule.getGenerated().getExpression());
      case IDENTITY_COLUMN -> new TableRule.Identity(rule.getIdentityColumn(), true);
      case IDENTITY_BY_DEFAULT_COLUMN ->
          new TableRule.Identity(rule.getIdentityByDefaultColumn(), false);
      case SEQUENCE ->
          new TableRule.EarlierSerial(
              rule.getSequence().getName(), rule.getSequence().getOwned(), 0);
      case COMMENT ->
          new TableRule.Comment(rule.getComment().getColumn(), rule.getComment().getText());
      case VIEW ->
          new TableRule.View(
              view.getQuery(),
              Lists.transform(view.getSourcesList(), RuleMessages::source),
              view.getMaterialised(),
              view.getReadable());
      case RUN, KIND_NOT_SET -> throw EntryFormat.unknown("a table's rule");
    };
  }

  private static CatalogProto.Rule.PlainIndex message(TableRule.PlainIndex index) {
    CatalogProto.Rule.PlainIndex.Builder message =
        CatalogProto.Rule.PlainIndex.newBuilder()
            .setName(index.name())
            .setOid(index.oid())
            .setMethod(index.method())
            .addAllIncluded(index.included())
            .setPredicate(index.predicate());
    for (TableRule.PlainIndex.Element element : index.elements()) {
      message
          .addElementsBuilder()
          .setExpression(element.expression())
          .setOptions(element.options());
    }
    return message.build();
  }

  private static TableRule.PlainIndex index(CatalogProto.Rule.PlainIndex index) {
    return new TableRule.PlainIndex(
        index.getName(),
        index.getMethod(),
        Lists.transform(
            index.getElementsList(),
            element ->
                new TableRule.PlainIndex.Element(element.getExpression(), element.getOptions())),
        index.getIncludedList(),
        index.getPredicate(),
        index.getOid());
  }

  static CatalogProto.Rule.View.Source message(ViewSource source) {
    CatalogProto.Rule.View.Source.Builder message =
        CatalogProto.Rule.View.Source.newBuilder()
            .setName(source.name())
            .setOid(source.oid())
            .addAllColumnNames(source.columnNames())
            .addAllColumnIds(source.columnIds());
    if (source.schema() != null) {
      message.setSchema(source.schema());
    }
    return message.build();
  }

  static ViewSource source(CatalogProto.Rule.View.Source source) {
    return new ViewSource(
        source.hasSchema() ? source.getSchema() : null,
        source.getName(),
        source.getOid(),
        source.getColumnNamesList(),
        source.getColumnIdsList());
  }
}
