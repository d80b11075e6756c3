package squall.server.lease;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import squall.replication.Cluster.Member;
import squall.server.FrontParts;
import squall.server.config.Thresholds;

/**
 * Points workers from a full server to emptier ones. Workers pick a server at random, but stay
 * wherever a failure or a slow start has driven them. The front's loop owns it.
 */
public final class Balancer {
  private static final double TOLERATED = 1.05;

  /** A worker hears of it with its next answer, a few censuses later, so each moves only a part. */
  private static final int ROUNDS_TO_EVEN = 6;

  private static final int MOST_IN_ROUND = 250;

  /** A server that workers have fled may not be able to take them back yet. */
  private static final int CALM_MS = 5_000;

  private final FrontParts parts;
  private final Sessions sessions;

  public Balancer(FrontParts parts, Sessions sessions) {
    this.parts = parts;
    this.sessions = sessions;
  }

  /** Takes a census of the servers that answered, by name. */
  public void review(Map<String, Integer> workers) {
    double mean = workers.values().stream().mapToInt(count -> count).average().orElse(0);
    int own = workers.getOrDefault(parts.cluster().self(), 0);
    // A full server turns new machines away, and each then tries one server after another.
    int places = Thresholds.workersAmong(parts.config().thresholds().connections());
    if (own <= Math.clamp((mean + places) / 2, mean, mean * TOLERATED)
        || !sessions.areMany()
        || parts.partitions().wasSlowWithin(CALM_MS)) {
      return;
    }
    List<Vacancy> vacancies =
        parts.cluster().members().stream()
            .filter(server -> workers.getOrDefault(server.name(), own) < mean)
            .map(server -> new Vacancy(server, mean - requireNonNull(workers.get(server.name()))))
            .toList();
    long leaving = Math.min(MOST_IN_ROUND, Math.round((own - mean) / ROUNDS_TO_EVEN));
    sessions
        .alive()
        .filter(session -> !session.pointedAway)
        .limit(vacancies.isEmpty() ? 0 : leaving)
        .forEach(session -> session.pointTo(draw(vacancies).url()));
  }

  private record Vacancy(Member server, double room) {}

  /** By room. */
  private Member draw(List<Vacancy> vacancies) {
    double at =
        parts.loop().random().nextDouble(vacancies.stream().mapToDouble(Vacancy::room).sum());
    for (Vacancy vacancy : vacancies) {
      at -= vacancy.room;
      if (at < 0) {
        return vacancy.server;
      }
    }
    return vacancies.getLast().server;
  }
}
