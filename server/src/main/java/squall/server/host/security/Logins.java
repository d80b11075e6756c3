package squall.server.host.security;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import squall.api.Grant;
import squall.api.Owners;
import squall.api.Role;
import squall.api.Roles;
import squall.api.Token;
import squall.server.proto.Revocation;

/** The tokens that come of signing in, as edits of the table. */
public final class Logins {
  static final long LONGEST_MS = Duration.ofHours(12).toMillis();

  /** Of the 1 MiB that all the cluster's settings may take. A login takes about 150 bytes. */
  private static final int MAX_BYTES = 384 << 10;

  /** The latest are kept. Each takes about 25 bytes. */
  private static final int MAX_REVOCATIONS = 1_000;

  private static final List<Role> STRONGEST_FIRST =
      List.of(Role.ROLE_ADMIN, Role.ROLE_USER, Role.ROLE_READ_ONLY);

  /** A token that is to be made. */
  public record Wanted(Identity who, String secret) {}

  private Logins() {}

  static boolean isGrantable(Role role) {
    return STRONGEST_FIRST.contains(role);
  }

  /** Those of its grants that have its strongest role. None if its provider has changed. */
  public static List<Grant> grantsOf(TokenTable table, Identity who) {
    List<Grant> all =
        table.provider(who.provider().getName()).stream()
            .filter(now -> SsoEdits.vouchesAlike(now, who.provider()))
            .flatMap(now -> now.getGrantsList().stream())
            .filter(grant -> who.groups().contains(grant.getGroup()))
            .sorted(Comparator.comparingInt(grant -> STRONGEST_FIRST.indexOf(grant.getRole())))
            .toList();
    return all.stream().filter(grant -> grant.getRole() == all.getFirst().getRole()).toList();
  }

  /**
   * Adds those that have a grant, and drops the logins that had expired by {@code surelyPastMs}.
   * That loses nothing to a clock that is far ahead, since no identity token would have passed.
   */
  public static TokenTable with(
      TokenTable table, List<Wanted> wanted, long nowMs, long surelyPastMs) {
    List<Token> tokens = new ArrayList<>(table.hashed());
    tokens.removeIf(it -> TokenTable.isLogin(it) && TokenTable.hasExpired(it, surelyPastMs));
    for (Wanted login : wanted) {
      List<Grant> grants = grantsOf(table, login.who());
      if (!grants.isEmpty()) {
        tokens.add(token(login, grants, nowMs));
      }
    }
    makeFit(tokens);
    return table.holding(tokens, table.providers());
  }

  /** It leaves any token that is no login. */
  public static TokenTable without(TokenTable table, String secret) {
    String hash = TokenTable.hash(secret);
    List<Token> tokens = new ArrayList<>(table.hashed());
    tokens.removeIf(it -> TokenTable.isLogin(it) && it.getSecret().equals(hash));
    return table.holding(tokens, table.providers());
  }

  /** Without the token or the logins of that name. */
  public static TokenTable revoking(TokenTable table, String name, long nowMs) {
    String owner = Owners.of(name);
    TokenTable rest = table.without(name);
    if (table.hashed().stream()
        .noneMatch(it -> TokenTable.isLogin(it) && owner(it).equals(owner))) {
      return rest;
    }
    List<Revocation> kept = new ArrayList<>(table.revocations());
    kept.removeIf(it -> it.getOwner().equals(owner));
    kept.add(Revocation.newBuilder().setOwner(owner).setAtMs(nowMs).build());
    return rest.remembering(kept.subList(Math.max(0, kept.size() - MAX_REVOCATIONS), kept.size()));
  }

  /** A provider cannot withdraw an identity token, so one from before a revocation is void. */
  public static boolean wasRevokedSince(TokenTable table, Identity who, long issuedMs) {
    String owner = Owners.of(who.name());
    return table.revocations().stream()
        .anyMatch(it -> it.getOwner().equals(owner) && it.getAtMs() >= issuedMs);
  }

  private static Token token(Wanted login, List<Grant> grants, long nowMs) {
    return Roles.limits(grants.getFirst()).toBuilder()
        .setName(login.who().name())
        .setSecret(TokenTable.hash(login.secret()))
        .setProvider(login.who().provider().getName())
        .addAllGrants(grants)
        .setCreatedMs(nowMs)
        .setExpiresMs(nowMs + grants.stream().mapToLong(Grant::getValidForMs).min().orElseThrow())
        .build();
  }

  /** Whoever has the most logins loses their oldest, so that a busy CI job shuts nobody out. */
  private static void makeFit(List<Token> tokens) {
    while (true) {
      List<Token> logins = tokens.stream().filter(TokenTable::isLogin).toList();
      if (logins.stream().mapToInt(Token::getSerializedSize).sum() <= MAX_BYTES) {
        return;
      }
      Map<String, Long> held = logins.stream().collect(groupingBy(Logins::owner, counting()));
      Long most = Collections.max(held.values());
      logins.stream()
          .filter(it -> most.equals(held.get(owner(it))))
          .limit(1)
          .forEach(tokens::remove);
    }
  }

  private static String owner(Token token) {
    return Owners.of(token.getName());
  }
}
