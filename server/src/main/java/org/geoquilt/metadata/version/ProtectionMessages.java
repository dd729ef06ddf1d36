package org.geoquilt.metadata.version;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.Set;
import java.util.function.Function;
import org.geoquilt.catalog.DefaultGrant;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.ObjectClass;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Protection;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.proto.CatalogProto;

/** Converts grants and policies to the messages of {@code catalog.proto}, and back. */
public final class ProtectionMessages {
  private ProtectionMessages() {}

  static CatalogProto.Protection message(Protection protection) {
    return CatalogProto.Protection.newBuilder()
        .addAllGrants(Lists.transform(protection.grants(), ProtectionMessages::message))
        .addAllWaived(protection.waived().stream().map(ProtectionMessages::message).toList())
        .addAllPolicies(Lists.transform(protection.policies(), ProtectionMessages::message))
        .addAllOptions(protection.options().stream().map(ProtectionMessages::message).toList())
        .addAllDefaults(Lists.transform(protection.defaults(), ProtectionMessages::message))
        .build();
  }

  private static CatalogProto.Protection.Privilege message(Privilege privilege) {
    return switch (privilege) {
      case INSERT -> CatalogProto.Protection.Privilege.PRIVILEGE_INSERT;
      case SELECT -> CatalogProto.Protection.Privilege.PRIVILEGE_SELECT;
      case UPDATE -> CatalogProto.Protection.Privilege.PRIVILEGE_UPDATE;
      case DELETE -> CatalogProto.Protection.Privilege.PRIVILEGE_DELETE;
      case TRUNCATE -> CatalogProto.Protection.Privilege.PRIVILEGE_TRUNCATE;
      case REFERENCES -> CatalogProto.Protection.Privilege.PRIVILEGE_REFERENCES;
      case TRIGGER -> CatalogProto.Protection.Privilege.PRIVILEGE_TRIGGER;
      case EXECUTE -> CatalogProto.Protection.Privilege.PRIVILEGE_EXECUTE;
      case USAGE -> CatalogProto.Protection.Privilege.PRIVILEGE_USAGE;
      case CREATE -> CatalogProto.Protection.Privilege.PRIVILEGE_CREATE;
    };
  }

  private static CatalogProto.Protection.Option message(Protection.Option option) {
    return switch (option) {
      case ROW_SECURITY -> CatalogProto.Protection.Option.OPTION_ROW_SECURITY;
      case FORCE_ROW_SECURITY -> CatalogProto.Protection.Option.OPTION_FORCE_ROW_SECURITY;
      case SECURITY_BARRIER -> CatalogProto.Protection.Option.OPTION_SECURITY_BARRIER;
      case SECURITY_INVOKER -> CatalogProto.Protection.Option.OPTION_SECURITY_INVOKER;
      case AUDIT_READS -> CatalogProto.Protection.Option.OPTION_AUDIT_READS;
    };
  }

  private static CatalogProto.Protection.Command message(Policy.Command command) {
    return switch (command) {
      case ALL -> CatalogProto.Protection.Command.COMMAND_ALL;
      case SELECT -> CatalogProto.Protection.Command.COMMAND_SELECT;
      case INSERT -> CatalogProto.Protection.Command.COMMAND_INSERT;
      case UPDATE -> CatalogProto.Protection.Command.COMMAND_UPDATE;
      case DELETE -> CatalogProto.Protection.Command.COMMAND_DELETE;
    };
  }

  private static CatalogProto.Protection.Objects message(ObjectClass objects) {
    return switch (objects) {
      case TABLE -> CatalogProto.Protection.Objects.OBJECTS_TABLE;
      case SEQUENCE -> CatalogProto.Protection.Objects.OBJECTS_SEQUENCE;
      case FUNCTION -> CatalogProto.Protection.Objects.OBJECTS_FUNCTION;
      case SCHEMA -> CatalogProto.Protection.Objects.OBJECTS_SCHEMA;
    };
  }

  private static CatalogProto.Protection.Grant message(Grant grant) {
    return CatalogProto.Protection.Grant.newBuilder()
        .setGrantee(grant.grantee())
        .setGrantor(grant.grantor())
        .setPrivilege(message(grant.privilege()))
        .setColumn(grant.column())
        .setGrantable(grant.grantable())
        .build();
  }

  private static CatalogProto.Protection.Policy message(Policy policy) {
    return CatalogProto.Protection.Policy.newBuilder()
        .setName(policy.name())
        .setCommand(message(policy.command()))
        .setPermissive(policy.permissive())
        .addAllRoles(policy.roles())
        .setUsing(policy.using())
        .setCheck(policy.check())
        .addAllSources(Lists.transform(policy.sources(), RuleMessages::message))
        .build();
  }

  private static CatalogProto.Protection.DefaultGrant message(DefaultGrant grant) {
    return CatalogProto.Protection.DefaultGrant.newBuilder()
        .setCreator(grant.creator())
        .setObjects(message(grant.objects()))
        .setEverywhere(grant.everywhere())
        .setGrant(message(grant.grant()))
        .build();
  }

  static Protection protection(CatalogProto.Protection stored) {
    return new Protection(
        Lists.transform(stored.getGrantsList(), ProtectionMessages::grant),
        Set.copyOf(
            Lists.transform(
                stored.getWaivedList(),
                each -> constant(Privilege.values(), ProtectionMessages::message, each))),
        Lists.transform(stored.getPoliciesList(), ProtectionMessages::policy),
        Set.copyOf(
            Lists.transform(
                stored.getOptionsList(),
                each -> constant(Protection.Option.values(), ProtectionMessages::message, each))),
        Lists.transform(stored.getDefaultsList(), ProtectionMessages::defaultGrant));
  }

  private static Grant grant(CatalogProto.Protection.Grant stored) {
    return new Grant(
        stored.getGrantee(),
        stored.getGrantor(),
        constant(Privilege.values(), ProtectionMessages::message, stored.getPrivilege()),
        stored.getColumn(),
        stored.getGrantable());
  }

  private static Policy policy(CatalogProto.Protection.Policy stored) {
    return new Policy(
        stored.getName(),
        constant(Policy.Command.values(), ProtectionMessages::message, stored.getCommand()),
        stored.getPermissive(),
        stored.getRolesList(),
        stored.getUsing(),
        stored.getCheck(),
        Lists.transform(stored.getSourcesList(), RuleMessages::source));
  }

  private static DefaultGrant defaultGrant(CatalogProto.Protection.DefaultGrant stored) {
    return new DefaultGrant(
        stored.getCreator(),
        constant(ObjectClass.values(), ProtectionMessages::message, stored.getObjects()),
        stored.getEverywhere(),
        grant(stored.getGrant()));
  }

  /** Returns the one of our constants that is stored as this. */
  public static <E> E constant(E[] ours, Function<E, Enum<?>> storing, Enum<?> stored) {
    return Arrays.stream(ours)
        .filter(each -> storing.apply(each).equals(stored))
        .findFirst()
        .orElseThrow(() -> EntryFormat.unknown("a grant, a policy or an audit record"));
  }
}
