package squall.cli.host;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.api.Roles;
import squall.api.Token;
import squall.cli.CliException;

/** What a user's token may do. */
final class RightsOptions {
  @Option(
      names = "--queue-prefix",
      paramLabel = "TEXT",
      description = "It may submit to and act on only queues that start with this.")
  private String queuePrefix = "";

  @Option(names = "--max-priority", paramLabel = "N", description = "The highest that it may give.")
  private @Nullable Integer maxPriority;

  @Option(
      names = "--may",
      paramLabel = "RIGHT",
      split = ",",
      description =
          "More rights for a user, over anybody's jobs in its queues: waive, delete, exec.")
  private List<String> may = new ArrayList<>();

  Token.Builder token() {
    Token.Builder token = Token.newBuilder().setQueuePrefix(queuePrefix);
    may.stream().map(Roles::parseRight).distinct().forEach(token::addMay);
    return maxPriority == null ? token : token.setMaxPriority(maxPriority);
  }

  /** For the option --expires. 0 if it is not given. */
  static long validForMs(@Nullable Duration expires) {
    if (expires != null && expires.toMillis() == 0) {
      throw CliException.usage("--expires must be more than 0.");
    }
    return expires == null ? 0 : expires.toMillis();
  }

  /** For a table's column MAY. */
  static String describe(Token token) {
    List<String> words = new ArrayList<>(token.getOwnOnly() ? List.of("own-only") : List.of());
    token.getMayList().forEach(right -> words.add(Roles.word(right)));
    return words.isEmpty() ? "-" : String.join(",", words);
  }
}
