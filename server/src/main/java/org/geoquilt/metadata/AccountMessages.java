package org.geoquilt.metadata;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.catalog.Role;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.Inheritance;
import org.geoquilt.security.RoleSettings;
import org.geoquilt.security.ScramVerifier;
import org.geoquilt.security.User;

/** Users as the messages of {@code catalog.proto}, and back. */
public final class AccountMessages {
  private AccountMessages() {}

  public static CatalogProto.Accounts message(String stamp, Accounts accounts) {
    return CatalogProto.Accounts.newBuilder()
        .setStamp(stamp)
        .setSecret(accounts.secret())
        .addAllUsers(Lists.transform(accounts.users(), AccountMessages::message))
        .addAllSettings(messages(accounts.settings()))
        .build();
  }

  public static Accounts accounts(CatalogProto.Accounts accounts) {
    Map<String, Map<String, String>> settings = new HashMap<>();
    for (CatalogProto.Accounts.Setting each : accounts.getSettingsList()) {
      settings
          .computeIfAbsent(each.getRole(), _ -> new HashMap<>())
          .put(each.getName(), each.getValue());
    }
    return new Accounts(
        accounts.getSecret(),
        Lists.transform(accounts.getUsersList(), AccountMessages::user),
        new RoleSettings(settings));
  }

  private static List<CatalogProto.Accounts.Setting> messages(RoleSettings settings) {
    List<CatalogProto.Accounts.Setting> messages = new ArrayList<>();
    settings
        .byRole()
        .forEach(
            (role, values) ->
                values.forEach(
                    (name, value) ->
                        messages.add(
                            CatalogProto.Accounts.Setting.newBuilder()
                                .setRole(role)
                                .setName(name)
                                .setValue(value)
                                .build())));
    return messages;
  }

  private static CatalogProto.User message(User user) {
    ScramVerifier verifier = user.verifier();
    CatalogProto.User.Builder message = CatalogProto.User.newBuilder();
    if (user.connectionLimit() != User.NO_LIMIT) {
      message.setConnectionLimit(user.connectionLimit());
    }
    return message
        .setName(user.name())
        .addAllSince(
            user.inheritance().since().isEmpty()
                ? List.of()
                : Lists.transform(user.datedRoles(), user.inheritance()::since))
        .setVerifier(
            CatalogProto.User.Verifier.newBuilder()
                .setIterations(verifier.iterations())
                .setSalt(verifier.salt())
                .setStoredKey(verifier.storedKey())
                .setServerKey(verifier.serverKey()))
        .setLoginStamp(user.loginStamp())
        .setMayLogIn(user.mayLogIn())
        .addAllGroups(user.inheritance().groups())
        .setNoInherit(!user.inheritance().inherits())
        .setBypassesRowSecurity(user.inheritance().bypassesRowSecurity())
        .addAllRoles(Lists.transform(user.roles(), AccountMessages::message))
        .build();
  }

  private static User user(CatalogProto.User user) {
    CatalogProto.User.Verifier verifier = user.getVerifier();
    User undated =
        new User(
            user.getName(),
            new ScramVerifier(
                verifier.getIterations(),
                verifier.getSalt(),
                verifier.getStoredKey(),
                verifier.getServerKey()),
            user.getMayLogIn(),
            Lists.transform(user.getRolesList(), AccountMessages::role),
            user.hasConnectionLimit() ? user.getConnectionLimit() : User.NO_LIMIT,
            user.getLoginStamp(),
            new Inheritance(
                user.getGroupsList(),
                !user.getNoInherit(),
                user.getBypassesRowSecurity(),
                Map.of()));
    Map<String, Long> since = new HashMap<>();
    Streams.forEachPair(undated.datedRoles().stream(), user.getSinceList().stream(), since::put);
    return undated.withInheritance(undated.inheritance().withSince(since));
  }

  private static CatalogProto.User.Role message(Role role) {
    return switch (role) {
      case READER -> CatalogProto.User.Role.ROLE_READER;
      case LOADER -> CatalogProto.User.Role.ROLE_LOADER;
      case ADMINISTRATOR -> CatalogProto.User.Role.ROLE_ADMINISTRATOR;
    };
  }

  private static Role role(CatalogProto.User.Role role) {
    return switch (role) {
      case ROLE_READER -> Role.READER;
      case ROLE_LOADER -> Role.LOADER;
      case ROLE_ADMINISTRATOR -> Role.ADMINISTRATOR;
      case ROLE_UNSPECIFIED, UNRECOGNIZED -> throw EntryFormat.unknown("a user's role");
    };
  }
}
