package squall.api;

import java.util.List;
import java.util.Locale;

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

  private Roles() {}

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
