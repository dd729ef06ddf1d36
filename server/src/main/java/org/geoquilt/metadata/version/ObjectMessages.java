package org.geoquilt.metadata.version;

import com.google.common.collect.Lists;
import java.util.Optional;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.RelationIdentity;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequenceOptions;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.data.type.Type;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.proto.CatalogProto;

/** Schemas, sequences and the identities of relations as messages, and back. */
final class ObjectMessages {
  private ObjectMessages() {}

  static CatalogProto.ObjectHeader header(RelationIdentity identity) {
    return CatalogProto.ObjectHeader.newBuilder()
        .setOid(identity.oid())
        .setSchema(identity.schema())
        .setName(identity.name())
        .setOwner(identity.owner())
        .setProtection(ProtectionMessages.message(identity.protection()))
        .build();
  }

  static RelationIdentity identity(CatalogProto.ObjectHeader header) {
    return new RelationIdentity(
        header.getOid(),
        header.getSchema(),
        header.getName(),
        header.getOwner(),
        ProtectionMessages.protection(header.getProtection()));
  }

  static CatalogProto.Definition definition(Schema schema) {
    CatalogProto.Definition.Builder message = CatalogProto.Definition.newBuilder();
    message
        .getHeaderBuilder()
        .setOid(schema.oid())
        .setName(schema.name())
        .setOwner(schema.owner())
        .setProtection(ProtectionMessages.message(schema.protection()));
    CatalogProto.Schema.Builder own = message.getSchemaBuilder();
    schema.gateway().ifPresent(own::setGateway);
    return message.build();
  }

  static CatalogProto.Definition definition(Sequence sequence) {
    SequenceOptions options = sequence.options();
    CatalogProto.Sequence.Builder own =
        CatalogProto.Sequence.newBuilder()
            .setTypeOid(options.type().oid())
            .setStart(options.start())
            .setIncrement(options.increment())
            .setMin(options.min())
            .setMax(options.max())
            .setCycle(options.cycle())
            .setCache(options.cache())
            .setCounter(sequence.counter())
            .setOrigin(sequence.origin().id())
            .setOriginLast(sequence.origin().position().last())
            .setOriginCalled(sequence.origin().position().called());
    sequence
        .ownedBy()
        .ifPresent(
            owner ->
                own.getOwnedByBuilder()
                    .setTable(owner.table())
                    .setColumn(owner.column())
                    .setIdentity(owner.identity()));
    return CatalogProto.Definition.newBuilder()
        .setHeader(header(sequence.identity()))
        .setSequence(own)
        .build();
  }

  static CatalogProto.Definition definition(UserFunction function) {
    return CatalogProto.Definition.newBuilder()
        .setHeader(header(function.identity()))
        .setFunction(function.definition())
        .setFunctionComment(function.comment())
        .addAllFunctionSources(Lists.transform(function.sources(), RuleMessages::message))
        .build();
  }

  static CatalogObject object(CatalogProto.Definition message) {
    CatalogProto.ObjectHeader header = message.getHeader();
    return switch (message.getKindCase()) {
      case SCHEMA ->
          new Schema(
              header.getOid(),
              header.getName(),
              header.getOwner(),
              Optional.of(message.getSchema())
                  .filter(CatalogProto.Schema::hasGateway)
                  .map(CatalogProto.Schema::getGateway),
              ProtectionMessages.protection(header.getProtection()));
      case FUNCTION ->
          new UserFunction(
              identity(header),
              message.getFunction(),
              Lists.transform(message.getFunctionSourcesList(), RuleMessages::source),
              message.getFunctionComment());
      case SEQUENCE -> sequence(identity(header), message.getSequence());
      case KIND_NOT_SET -> throw EntryFormat.unknown("an object");
    };
  }

  private static Sequence sequence(RelationIdentity identity, CatalogProto.Sequence stored) {
    CatalogProto.Sequence.OwnedBy owner = stored.getOwnedBy();
    return new Sequence(
        identity,
        new SequenceOptions(
            Type.withOid(stored.getTypeOid()).orElseThrow(() -> EntryFormat.unknown("a sequence")),
            stored.getStart(),
            stored.getIncrement(),
            stored.getMin(),
            stored.getMax(),
            stored.getCycle(),
            stored.getCache()),
        stored.getCounter(),
        new Sequence.Origin(
            stored.getOrigin(),
            new SequencePosition(stored.getOriginLast(), stored.getOriginCalled())),
        stored.hasOwnedBy()
            ? Optional.of(
                new Sequence.OwnedBy(owner.getTable(), owner.getColumn(), owner.getIdentity()))
            : Optional.empty());
  }
}
