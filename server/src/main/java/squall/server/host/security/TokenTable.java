package squall.server.host.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toUnmodifiableMap;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.api.Owners;
import squall.api.Provider;
import squall.api.Role;
import squall.api.Roles;
import squall.api.Secrets;
import squall.api.Token;
import squall.core.model.Codecs;
import squall.replication.NodeConfig;
import squall.server.call.Refusal;
import squall.server.call.Refusal.Kind;
import squall.server.proto.Revocation;
import squall.server.proto.StoredTokens;

/**
 * All of a cluster's tokens, with a hash in place of each secret, and the providers that logins
 * come from. They are one setting, so that one compare-and-set keeps names unique and an admin in
 * place, and no login outlives its grant. Immutable.
 */
public final class TokenTable {
  /** The setting's key, which carries the version of its format. */
  public static final String SETTING = "tokens.1";

  public static final TokenTable EMPTY = new TokenTable(List.of(), List.of(), List.of());

  private static final int MAX_TOKENS = 1_000;
  private static final int MAX_SEALED_BYTES = 16 << 10;
  private static final String PREFIX = "sq_";
  private static final int SECRET_CHARS = PREFIX.length() + 43;

  private final List<Token> hashed;
  private final Map<String, Token> byHash;

  private final List<Provider> providers;

  private final List<Revocation> revocations;

  private TokenTable(List<Token> hashed, List<Provider> providers, List<Revocation> revocations) {
    this.revocations = List.copyOf(revocations);
    this.providers = List.copyOf(providers);
    this.hashed = List.copyOf(hashed);
    this.byHash = hashed.stream().collect(toUnmodifiableMap(Token::getSecret, TokenTable::shown));
  }

  TokenTable holding(List<Token> hashed, List<Provider> providers) {
    return new TokenTable(hashed, providers, revocations);
  }

  TokenTable remembering(List<Revocation> revocations) {
    return new TokenTable(hashed, providers, revocations);
  }

  List<Revocation> revocations() {
    return revocations;
  }

  public static String newSecret() {
    return Secrets.draw();
  }

  static boolean couldBeSecret(String text) {
    return text.length() == SECRET_CHARS && text.startsWith(PREFIX);
  }

  static String hash(String secret) {
    return Hashing.sha256().hashString(secret, UTF_8).toString();
  }

  static TokenTable parse(@Nullable ByteString stored) {
    if (stored == null) {
      return EMPTY;
    }
    StoredTokens all = Codecs.parse(StoredTokens.parser(), stored);
    return new TokenTable(all.getTokensList(), all.getProvidersList(), all.getRevocationsList());
  }

  public ByteString stored() {
    return StoredTokens.newBuilder()
        .addAllTokens(hashed)
        .addAllProviders(providers)
        .addAllRevocations(revocations)
        .build()
        .toByteString();
  }

  public List<Provider> providers() {
    return providers;
  }

  public Optional<Provider> provider(String name) {
    return providers.stream().filter(it -> it.getName().equals(name)).findAny();
  }

  List<Token> hashed() {
    return hashed;
  }

  static boolean isLogin(Token token) {
    return token.getGrantsCount() > 0;
  }

  /** Logins have room of their own. */
  private boolean isFull() {
    return hashed.stream().filter(token -> !isLogin(token)).count() >= MAX_TOKENS;
  }

  /** Oldest first, without secrets. */
  public List<Token> list() {
    return hashed.stream().map(TokenTable::shown).toList();
  }

  @Nullable Token find(String hash) {
    return byHash.get(hash);
  }

  /** Empty if the token carries none. */
  public ByteString sealedAuthority(Tokens.Pass pass) {
    return hashed.stream()
        .filter(token -> token.getSecret().equals(pass.hash()))
        .findFirst()
        .map(Token::getSealedAuthority)
        .orElse(ByteString.EMPTY);
  }

  /** The token that has this secret, if any. */
  public @Nullable Token opensWith(String secret) {
    return find(hash(secret));
  }

  static boolean hasExpired(Token token, long nowMs) {
    return token.getExpiresMs() != 0 && token.getExpiresMs() <= nowMs;
  }

  long countExpired(long nowMs) {
    return hashed.stream().filter(token -> hasExpired(token, nowMs)).count();
  }

  /**
   * Drops an expired token only if it stands in a new one's way: it has that name, or it expired
   * first in a full table. The rest stay, and hold again if the clock turns out to have been wrong.
   */
  public TokenTable makingRoomFor(String name, long nowMs) {
    List<Token> expired =
        hashed.stream().filter(token -> !isLogin(token) && hasExpired(token, nowMs)).toList();
    return expired.stream()
        .filter(token -> token.getName().equals(name))
        .findAny()
        .or(
            () ->
                expired.stream()
                    .min(Comparator.comparingLong(Token::getExpiresMs))
                    .filter(_ -> isFull()))
        .map(token -> without(token.getName()))
        .orElse(this);
  }

  /** Adds a token, given with its secret. */
  public TokenTable with(Token token) {
    check(token);
    if (hashed.stream().anyMatch(other -> other.getName().equals(token.getName()))) {
      throw Kind.CONFLICT.because(
          "A token named '" + token.getName() + "' exists. Revoke it, or choose another name.");
    }
    if (opensWith(token.getSecret()) != null) {
      throw Kind.CONFLICT.because("Another token has this secret. Draw a new one.");
    }
    if (isFull()) {
      throw Kind.CONFLICT.because("There are " + MAX_TOKENS + " tokens, the limit. Revoke some.");
    }
    Token entry =
        token.toBuilder()
            .setUnknownFields(UnknownFieldSet.getDefaultInstance())
            .setSecret(hash(token.getSecret()))
            .build();
    return holding(ImmutableList.<Token>builder().addAll(hashed).add(entry).build(), providers);
  }

  /** For a person's name, without any of their logins. */
  public TokenTable without(String name) {
    String owner = Owners.of(name);
    List<Token> left =
        hashed.stream().filter(it -> !Owners.of(it.getName()).equals(owner)).toList();
    if (left.size() == hashed.size()) {
      throw Kind.NOT_FOUND.because("There is no token named '" + Refusal.shorten(name) + "'.");
    }
    if (left.stream().noneMatch(it -> it.getRole() == Role.ROLE_ADMIN && it.getExpiresMs() == 0)) {
      throw Kind.CONFLICT.because(
          "'" + name + "' is the last admin token that never expires. Create another first.");
    }
    return holding(left, providers);
  }

  private static void check(Token token) {
    if (!token.getName().matches("[\\p{L}\\p{N}][\\p{L}\\p{N}._@-]{0,63}")) {
      throw Kind.INVALID.because("A token's name is 1 to 64 letters, digits and any of . _ @ -");
    }
    if (isLogin(token) || !token.getProvider().isEmpty()) {
      throw Kind.INVALID.because("Only a login has `grants` and a `provider`.");
    }
    if (!Secrets.isWellFormed(token.getSecret())) {
      throw Kind.INVALID.because(
          "A `secret` is 'sq_' and 32 random bytes in URL-safe Base64, with no padding. Leave it"
              + " out to have one drawn.");
    }
    if (token.getRole() == Role.ROLE_UNSPECIFIED || token.getRole() == Role.UNRECOGNIZED) {
      throw Kind.INVALID.because(
          "A token needs a role: admin, user, read-only, worker, autoscaler or join.");
    }
    if (token.getMaxServers() != 0 && token.getRole() != Role.ROLE_JOIN) {
      throw Kind.INVALID.because("Only a join token has a number of servers.");
    }
    if (Integer.compareUnsigned(token.getMaxServers(), NodeConfig.MAX_SERVERS) > 0) {
      throw Kind.INVALID.because("A cluster has at most " + NodeConfig.MAX_SERVERS + " servers.");
    }
    boolean joins = token.getRole() == Role.ROLE_JOIN || token.getRole() == Role.ROLE_ADMIN;
    if (token.getSealedAuthority().size() > (joins ? MAX_SEALED_BYTES : 0)) {
      throw Kind.INVALID.because(
          "Only a token that may join carries an authority, of up to 16 KiB.");
    }
    checkLimits(token);
  }

  static void checkLimits(Token token) {
    if (token.getRole() != Role.ROLE_USER
        && (token.hasMaxPriority() || !token.getQueuePrefix().isEmpty())) {
      throw Kind.INVALID.because("Only a user's token can be held to queues or to a priority.");
    }
    if (token.getRole() != Role.ROLE_USER && token.getOwnOnly()) {
      throw Kind.INVALID.because("Only a user's token can be held to its own jobs.");
    }
    if (token.getRole() == Role.ROLE_WORKER && token.getExpiresMs() != 0) {
      throw Kind.INVALID.because(
          "A worker's token cannot expire, since that would stop its jobs. To rotate one, hand out"
              + " its successor and then revoke it.");
    }
    if (token.getMayCount() > 0 && token.getRole() != Role.ROLE_USER) {
      throw Kind.INVALID.because("Only a user's token can be given rights. An admin has them all.");
    }
    if (token.getMayCount() > Set.copyOf(token.getMayList()).size()
        || !Roles.RIGHTS.containsAll(token.getMayList())) {
      throw Kind.INVALID.because("`may` takes each of these at most once: " + Roles.RIGHTS + ".");
    }
    if (token.getQueuePrefixBytes().size() > Limits.NAME_BYTES) {
      throw Kind.INVALID.because("A queue prefix is at most " + Limits.NAME_BYTES + " bytes.");
    }
  }

  private static Token shown(Token token) {
    return token.toBuilder().clearSecret().clearSealedAuthority().build();
  }
}
