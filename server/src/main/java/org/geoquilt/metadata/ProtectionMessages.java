package org.geoquilt.metadata;

import com.google.common.base.Enums;
import com.google.common.collect.Lists;
import java.util.Set;
import org.geoquilt.catalog.DefaultGrant;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.ObjectClass;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Protection;
import org.geoquilt.metadata.proto.CatalogProto;

/** Converts grants and policies to the messages of {@code catalog.proto}, and back. */
final class ProtectionMessages {
  private ProtectionMessages() {}

  static CatalogProto.Protection message(Protection protection) {
    return CatalogProto.Protection.newBuilder()
        .addAllGrants(Lists.transform(protection.grants(), ProtectionMessages::message))
        .addAllWaived(protection.waived().stream().map(ProtectionMessages::message).toList())
        .addAllPolicies(Lists.transform(protection.policies(), ProtectionMessages::message))
        .addAllOptions(
            protection.options().stream()
                .map(each -> CatalogProto.Protection.Option.valueOf("OPTION_" + each))
                .toList())
        .addAllDefaults(Lists.transform(protection.defaults(), ProtectionMessages::message))
        .build();
  }

  private static CatalogProto.Protection.Privilege message(Privilege privilege) {
    return CatalogProto.Protection.Privilege.valueOf("PRIVILEGE_" + privilege);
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
        .setCommand(CatalogProto.Protection.Command.valueOf("COMMAND_" + policy.command()))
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
        .setObjects(CatalogProto.Protection.Objects.valueOf("OBJECTS_" + grant.objects()))
        .setEverywhere(grant.everywhere())
        .setGrant(message(grant.grant()))
        .build();
  }

  static Protection protection(CatalogProto.Protection stored) {
    return new Protection(
        Lists.transform(stored.getGrantsList(), ProtectionMessages::grant),
        Set.copyOf(
            Lists.transform(stored.getWaivedList(), each -> constant(Privilege.class, each))),
        Lists.transform(stored.getPoliciesList(), ProtectionMessages::policy),
        Set.copyOf(
            Lists.transform(
                stored.getOptionsList(), each -> constant(Protection.Option.class, each))),
        Lists.transform(stored.getDefaultsList(), ProtectionMessages::defaultGrant));
  }

  private static Grant grant(CatalogProto.Protection.Grant stored) {
    return new Grant(
        stored.getGrantee(),
        stored.getGrantor(),
        constant(Privilege.class, stored.getPrivilege()),
        stored.getColumn(),
        stored.getGrantable());
  }

  private static Policy policy(CatalogProto.Protection.Policy stored) {
    return new Policy(
        stored.getName(),
        constant(Policy.Command.class, stored.getCommand()),
        stored.getPermissive(),
        stored.getRolesList(),
        stored.getUsing(),
        stored.getCheck(),
        Lists.transform(stored.getSourcesList(), RuleMessages::source));
  }

  private static DefaultGrant defaultGrant(CatalogProto.Protection.DefaultGrant stored) {
    return new DefaultGrant(
        stored.getCreator(),
        constant(ObjectClass.class, stored.getObjects()),
        stored.getEverywhere(),
        grant(stored.getGrant()));
  }

  /** A stored constant has the name of ours, after a prefix of one word. */
  static <E extends Enum<E>> E constant(Class<E> type, Enum<?> stored) {
    return Enums.getIfPresent(type, stored.name().substring(stored.name().indexOf('_') + 1))
        .toJavaUtil()
        .orElseThrow(() -> EntryFormat.unknown("a grant, a policy or an audit record"));
  }
}
