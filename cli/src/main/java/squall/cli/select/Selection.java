package squall.cli.select;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import squall.api.Selector;
import squall.cli.CliException;

/** Which jobs a command is about: some IDs or a queue, narrowed by a filter. */
public final class Selection {
  @Parameters(paramLabel = "ID", arity = "0..*", description = "A job or a sweep.")
  private List<String> ids = new ArrayList<>();

  @Option(
      names = "--queue",
      paramLabel = "NAME",
      order = 790,
      description = "The jobs of this queue, instead of an ID.")
  private @Nullable String queue;

  @Mixin private Filter filter = new Filter();

  /** Whether no ID, queue or filter is given. */
  public boolean isEmpty() {
    return ids.isEmpty() && queue == null && filter.apply("").equals(Selector.getDefaultInstance());
  }

  /** One selector for each ID, or one for the queue. Something must be named. */
  public List<Selector> each() {
    if (ids.isEmpty() && queue == null) {
      throw CliException.usage("Name a job, a sweep or a --queue. 'squall list' shows the IDs.");
    }
    // An unset shell variable must never widen a command to every job.
    if (ids.stream().anyMatch(String::isBlank) || "".equals(queue)) {
      throw CliException.usage("The ID or queue is empty. Is a shell variable unset?");
    }
    if (queue == null) {
      return ids.stream().map(filter::apply).toList();
    }
    if (!ids.isEmpty()) {
      throw CliException.usage("Give an ID or --queue, not both.");
    }
    return List.of(filter.apply("").toBuilder().setQueue(queue).build());
  }

  /** The one job, sweep or queue that must be named. */
  public Selector one() {
    if (ids.size() > 1) {
      throw CliException.usage("This command takes one ID, and was given %d.", ids.size());
    }
    return each().getFirst();
  }

  /** As {@link #one}, or every job if nothing is named. */
  public Selector oneOrAll() {
    return ids.isEmpty() && queue == null ? filter.apply("") : one();
  }
}
