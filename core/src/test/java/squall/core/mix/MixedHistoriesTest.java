package squall.core.mix;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import squall.api.JobChanges;
import squall.api.JobSpec;
import squall.api.SweepOptions;
import squall.api.Verb;
import squall.core.proto.Act;
import squall.core.proto.Finish;
import squall.core.proto.Grant;
import squall.core.proto.Order;

/**
 * Every setting against every command. Nothing may throw, replicas must agree, counts must add up,
 * and every job must end once all is released. {@code -Dmix.first} and {@code -Dmix.seeds} choose
 * other histories.
 */
final class MixedHistoriesTest {
  private static final long FIRST = Long.getLong("mix.first", 0);
  private static final long SEEDS = Long.getLong("mix.seeds", 64);

  /** The most runs that are spent on cutting a failing history down. */
  private static final int MOST_TRIES = 400;

  /** The histories must use every field of these. */
  private static final List<Descriptor> MIXED =
      List.of(
          JobSpec.getDescriptor(),
          SweepOptions.getDescriptor(),
          JobChanges.getDescriptor(),
          Order.getDescriptor(),
          Act.getDescriptor(),
          Grant.getDescriptor(),
          Finish.getDescriptor());

  private static final Set<String> NOT_SENT =
      Set.of(
          "Verb.VERB_UNSPECIFIED",
          // Only replies have it.
          "JobSpec.env_hidden",
          // Partitions send these to each other, or did in an earlier format.
          "Order.deliver",
          "Order.delivered",
          "Order.parcel",
          "Act.at_failure_limit",
          "Act.unblock",
          "Act.unwatch",
          "Act.sources");

  @Test
  void noHistoryHaltsAPartitionOrLeavesAJobBehindAndTheyUseEverySettingAndCommand() {
    Set<String> unused = new TreeSet<>();
    MIXED.forEach(type -> type.getFields().forEach(field -> unused.add(name(field))));
    Verb.getDescriptor().getValues().forEach(verb -> unused.add(name(verb)));
    unused.removeAll(NOT_SENT);

    for (long seed = FIRST; seed < FIRST + SEEDS; seed++) {
      History history = new History(seed);
      List<Integer> steps = IntStream.range(0, history.steps).boxed().toList();
      Throwable failure = catchThrowable(() -> history.run(steps));
      if (failure != null) {
        throw cutDown(seed, steps, failure);
      }
      history.mix.sent.forEach(commands -> strikeOff(commands, unused));
    }

    assertThat(unused)
        .as("what Submissions, Acts, Workers or Servers must learn to send")
        .isEmpty();
  }

  private static void strikeOff(Object value, Set<String> unused) {
    switch (value) {
      case Message message ->
          message
              .getAllFields()
              .forEach(
                  (field, inner) -> {
                    unused.remove(name(field));
                    strikeOff(inner, unused);
                  });
      case List<?> values -> values.forEach(inner -> strikeOff(inner, unused));
      case EnumValueDescriptor constant -> unused.remove(name(constant));
      default -> {}
    }
  }

  private static String name(FieldDescriptor field) {
    return field.getContainingType().getName() + "." + field.getName();
  }

  private static String name(EnumValueDescriptor constant) {
    return constant.getType().getName() + "." + constant.getName();
  }

  /** Leaves out ever shorter runs of steps, as long as the rest fail in the same place. */
  private static AssertionError cutDown(long seed, List<Integer> all, Throwable failure) {
    List<Integer> steps = all;
    int tries = 0;
    for (int size = all.size() / 2; size > 0; size /= 2) {
      for (int end = steps.size(); end > 0 && tries++ < MOST_TRIES; end -= size) {
        List<Integer> fewer = new ArrayList<>(steps);
        fewer.subList(Math.max(0, end - size), end).clear();
        Throwable again = catchThrowable(() -> new History(seed).run(fewer));
        steps = again != null && place(again).equals(place(failure)) ? fewer : steps;
      }
    }
    History history = new History(seed);
    List<Integer> fewest = steps;
    Throwable cause = catchThrowable(() -> history.run(fewest));
    String trace = history.mix.trace.stream().limit(200).map(Supplier::get).collect(joining("\n"));
    return new AssertionError("Seed %d fails after:\n%s".formatted(seed, trace), cause);
  }

  private static List<StackTraceElement> place(Throwable failure) {
    return Stream.of(failure.getStackTrace())
        .filter(it -> it.getClassName().startsWith("squall"))
        .limit(1)
        .toList();
  }
}
