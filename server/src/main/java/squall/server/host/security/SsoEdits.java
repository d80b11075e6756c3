package squall.server.host.security;

import static squall.server.call.Refusal.Kind.CONFLICT;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.call.Refusal.Kind.NOT_FOUND;
import static squall.server.jobs.input.Checks.quote;

import com.google.protobuf.UnknownFieldSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import squall.api.Grant;
import squall.api.Provider;
import squall.api.Role;
import squall.api.Roles;
import squall.api.Token;
import squall.server.jobs.input.Checks;

/**
 * An admin's changes to providers and grants. Each ends the logins that rested on what it undoes.
 */
public final class SsoEdits {
  /** Of the 1 MiB that all the cluster's settings may take. A grant takes about 40 bytes. */
  private static final int MAX_BYTES = 128 << 10;

  private SsoEdits() {}

  /** Whether a token that passed by one setting would pass by the other, with the same groups. */
  static boolean vouchesAlike(Provider one, Provider other) {
    return isSameClient(one, other) && one.getGroupsClaim().equals(other.getGroupsClaim());
  }

  /** It keeps the grants of the provider that had the name. */
  public static TokenTable set(TokenTable table, Provider provider) {
    String name = provider.getName();
    for (Provider other : table.providers()) {
      if (!other.getName().equals(name) && isSameClient(other, provider)) {
        throw CONFLICT.because(
            "Another provider has this issuer and client, so their tokens could not be told"
                + " apart.");
      }
    }
    Provider old = table.provider(name).orElse(provider);
    Provider next = provider.toBuilder().addAllGrants(old.getGrantsList()).build();
    return replace(table, name, List.of(next), _ -> !vouchesAlike(old, provider));
  }

  public static TokenTable unset(TokenTable table, String name) {
    return replace(table, existing(table, name).getName(), List.of(), _ -> true);
  }

  public static TokenTable grant(TokenTable table, String name, Grant wanted) {
    Grant grant = checked(wanted);
    Provider provider = existing(table, name);
    return provider.getGrantsList().contains(grant)
        ? table
        : replaceGrant(table, provider, grant.getGroup(), List.of(grant));
  }

  public static TokenTable revoke(TokenTable table, String name, String group) {
    Provider provider = existing(table, name);
    if (provider.getGrantsList().stream().noneMatch(grant -> grant.getGroup().equals(group))) {
      throw NOT_FOUND.because(
          "The group " + quote(group) + " has no grant. `squall sso` lists those that have.");
    }
    return replaceGrant(table, provider, group, List.of());
  }

  private static boolean isSameClient(Provider one, Provider other) {
    return one.getIssuer().equals(other.getIssuer())
        && one.getClientId().equals(other.getClientId());
  }

  private static Grant checked(Grant grant) {
    Checks.name("a group's name", grant.getGroup());
    if (grant.getGroup().isBlank()) {
      throw INVALID.because("A grant needs a `group`.");
    }
    if (!Logins.isGrantable(grant.getRole())) {
      throw INVALID.because("A grant needs one of the roles user, read-only and admin.");
    }
    if (grant.getAnyJob() && grant.getRole() != Role.ROLE_USER) {
      throw INVALID.because("--any-job (`anyJob`) is only for the role user.");
    }
    if (Long.compareUnsigned(grant.getValidForMs(), Logins.LONGEST_MS) > 0) {
      throw INVALID.because("A login's token lasts at most 12h. Commands renew it by themselves.");
    }
    TokenTable.checkLimits(Roles.limits(grant));
    return grant.toBuilder()
        .setUnknownFields(UnknownFieldSet.getDefaultInstance())
        .setValidForMs(grant.getValidForMs() == 0 ? Logins.LONGEST_MS : grant.getValidForMs())
        .build();
  }

  private static Provider existing(TokenTable table, String name) {
    String option = name.isEmpty() ? "" : " --provider " + quote(name);
    return table
        .provider(name)
        .orElseThrow(
            () ->
                NOT_FOUND.because(
                    "No such provider is set. Run `squall sso set%s` first.".formatted(option)));
  }

  private static TokenTable replaceGrant(
      TokenTable table, Provider provider, String group, List<Grant> with) {
    List<Grant> grants = new ArrayList<>(provider.getGrantsList());
    grants.removeIf(grant -> grant.getGroup().equals(group));
    grants.addAll(with);
    grants.sort(Comparator.comparing(Grant::getGroup));
    Provider next = provider.toBuilder().clearGrants().addAllGrants(grants).build();
    return replace(
        table,
        next.getName(),
        List.of(next),
        it -> it.getGrantsList().stream().map(Grant::getGroup).anyMatch(group::equals));
  }

  private static TokenTable replace(
      TokenTable table, String name, List<Provider> with, Predicate<Token> endsLogin) {
    List<Provider> providers = new ArrayList<>(table.providers());
    providers.removeIf(provider -> provider.getName().equals(name));
    providers.addAll(with);
    providers.sort(Comparator.comparing(Provider::getName));
    if (providers.stream().mapToInt(Provider::getSerializedSize).sum() > MAX_BYTES) {
      throw CONFLICT.because("Providers and grants would take over 128 KiB. Remove some first.");
    }
    List<Token> tokens = new ArrayList<>(table.hashed());
    tokens.removeIf(
        it -> TokenTable.isLogin(it) && it.getProvider().equals(name) && endsLogin.test(it));
    return table.holding(tokens, providers);
  }
}
