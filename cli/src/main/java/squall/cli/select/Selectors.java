package squall.cli.select;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import squall.api.Condition;
import squall.api.Counts;
import squall.api.Ids;
import squall.api.JobRequest;
import squall.api.JobsGrpc;
import squall.api.Selector;
import squall.cli.CliException;
import squall.cli.ExitCode;
import squall.cli.output.Text;
import squall.client.JobStates;
import squall.client.SquallClient;

/** What commands ask about a selector. */
public final class Selectors {
  static final String STATE = "state";

  private Selectors() {}

  public static Selector of(String id) {
    return Selector.newBuilder().setId(id).build();
  }

  /** A request for one job. A sweep's ID is refused with advice. */
  public static JobRequest job(String id) {
    if (Ids.isSweep(id)) {
      throw CliException.usage("%s names a sweep. Name one of its jobs, such as %s:1.", id, id);
    }
    return JobRequest.newBuilder().setId(id).build();
  }

  /** A request for all that a job was sent, its submitter's variables too. */
  public static JobRequest wholeFiles(String id) {
    return job(id).toBuilder().setWithInherited(true).build();
  }

  public static boolean isNarrowed(Selector selector) {
    return !selector.getIndexes().isEmpty()
        || selector.getWhereCount() + selector.getWhereNotCount() > 0;
  }

  public static boolean isWholeSweep(Selector selector) {
    return Ids.isSweep(selector.getId()) && isPlain(selector);
  }

  public static boolean isOneJob(Selector selector) {
    return !selector.getId().isEmpty() && !Ids.isSweep(selector.getId()) && isPlain(selector);
  }

  private static boolean isPlain(Selector selector) {
    return !isNarrowed(selector) && !selector.getWithReruns();
  }

  /** Every job that may yet come to match, as only a job's state changes. */
  public static Selector inAnyState(Selector selector) {
    return selector.toBuilder()
        .removeWhere(STATE)
        .clearWhereNot()
        .addAllWhereNot(
            Iterables.filter(selector.getWhereNotList(), not -> !not.getKey().equals(STATE)))
        .build();
  }

  /** Its conditions on state, and nothing else. */
  public static Selector onlyByState(Selector selector) {
    return Selector.newBuilder()
        .putAllWhere(Maps.filterKeys(selector.getWhereMap(), STATE::equals))
        .addAllWhereNot(
            Iterables.filter(selector.getWhereNotList(), not -> not.getKey().equals(STATE)))
        .build();
  }

  /** At least its jobs, and those that only their state keeps out though they have not passed. */
  public static Selector orNotPassed(Selector selector) {
    Selector.Builder wider = inAnyState(selector).toBuilder();
    if (selector.containsWhere(STATE)) {
      wider.putWhere(
          STATE,
          selector.getWhereOrThrow(STATE) + ",queued,running,failed,cancelled,skipped,in_doubt");
    }
    return wider.build();
  }

  /** Whether it takes or leaves out jobs by their state. */
  public static boolean isByState(Selector selector) {
    return !inAnyState(selector).equals(selector);
  }

  /** The states that it asks for; none if it takes any. */
  public static List<String> states(Selector selector) {
    String states = selector.getWhereOrDefault(STATE, "").toLowerCase(Locale.ROOT);
    return selector.containsWhere(STATE)
        ? Splitter.on(',').trimResults().splitToList(states)
        : List.of();
  }

  /** Those of the selected jobs that have not ended. */
  public static Selector unfinished(Selector selector) {
    if (selector.containsWhere(STATE)) {
      throw CliException.usage("Give a state or --unfinished, not both.");
    }
    return selector.toBuilder().putWhere(STATE, "queued,running").build();
  }

  /** Counts the selected jobs, by the cheapest call that can. */
  public static Counts count(SquallClient client, Selector selector) {
    if (isOneJob(selector)) {
      return JobStates.counts(client.job(selector.getId()));
    }
    if (isWholeSweep(selector)) {
      return JobStates.counts(client.sweep(selector.getId()));
    }
    Counts counts = client.call(JobsGrpc.getCountMethod(), selector);
    if (selector.getWithReruns() && !counts.hasReruns()) {
      throw new CliException(
          ExitCode.UNAVAILABLE, "The servers are too old to fold reruns in. Upgrade them first.");
    }
    return counts;
  }

  /** The same, but refuses an empty selection, as a slip in a filter must not look like a pass. */
  public static Counts countSome(SquallClient client, Selector selector) {
    return ofSome(count(client, selector), selector);
  }

  static Counts ofSome(Counts counts, Selector selector) {
    if (counts.getTotal() == 0) {
      throw CliException.usage("%s", noMatch(selector));
    }
    return counts;
  }

  public static String noMatch(Selector selector) {
    return "No job matches " + arguments(selector) + ".";
  }

  /** The selector as a user would type it. */
  public static String arguments(Selector selector) {
    List<String> words = new ArrayList<>();
    if (!selector.getId().isEmpty()) {
      words.add(selector.getId());
    }
    if (!selector.getQueue().isEmpty()) {
      words.addAll(List.of("--queue", selector.getQueue()));
    }
    if (!selector.getIndexes().isEmpty()) {
      words.addAll(List.of("--indexes", selector.getIndexes()));
    }
    selector.getWhereMap().forEach((k, v) -> words.addAll(List.of("--where", k + "=" + v)));
    for (Condition not : selector.getWhereNotList()) {
      words.addAll(List.of("--where", not.getKey() + "!=" + not.getValue()));
    }
    return Text.line(Text.shell(words));
  }
}
