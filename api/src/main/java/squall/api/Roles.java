package squall.api;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Tokens' roles as people write them. */
public final class Roles {
  private static final List<Role> ALL =
      List.of(
          Role.ROLE_ADMIN,
          Role.ROLE_USER,
          Role.ROLE_READ_ONLY,
          Role.ROLE_WORKER,
          Role.ROLE_AUTOSCALER,
          Role.ROLE_JOIN);

  /** What a user's token may be given beyond its role. */
  public static final List<Right> RIGHTS =
      List.of(Right.RIGHT_WAIVE, Right.RIGHT_DELETE, Right.RIGHT_EXEC);

  private Roles() {}

  /** A token with no name, and with what a grant allows. */
  public static Token limits(Grant grant) {
    Token.Builder limits =
        Token.newBuilder()
            .setRole(grant.getRole())
            .setQueuePrefix(grant.getQueuePrefix())
            .addAllMay(grant.getMayList())
            .setOwnOnly(grant.getRole() == Role.ROLE_USER && !grant.getAnyJob());
    return (grant.hasMaxPriority() ? limits.setMaxPriority(grant.getMaxPriority()) : limits)
        .build();
  }

  /** One set of limits for each of a login's grants, or else the token's own. */
  public static Stream<Token> allLimits(Token token) {
    return token.getGrantsCount() == 0
        ? Stream.of(token)
        : token.getGrantsList().stream().map(Roles::limits);
  }

  /** Such as "exec". */
  public static String word(Right right) {
    return right.name().replace("RIGHT_", "").toLowerCase(Locale.ROOT);
  }

  /** Throws IllegalArgumentException, with a message for the user, if the word is no right. */
  public static Right parseRight(String word) {
    for (Right right : RIGHTS) {
      if (word(right).equalsIgnoreCase(word)) {
        return right;
      }
    }
    throw new IllegalArgumentException(
        "'%s' is not a right. Use %s."
            .formatted(word, String.join(", ", RIGHTS.stream().map(Roles::word).toList())));
  }

  /** Such as "read-only". */
  public static String word(Role role) {
    return role.name().replace("ROLE_", "").replace('_', '-').toLowerCase(Locale.ROOT);
  }

  /** Throws IllegalArgumentException, with a message for the user, if the word is no role. */
  public static Role parse(String word) {
    for (Role role : ALL) {
      if (word(role).equalsIgnoreCase(word)) {
        return role;
      }
    }
    throw new IllegalArgumentException(
        "'" + word + "' is not a role. Use admin, user, read-only, worker, autoscaler or join.");
  }
}
