package squall.server.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Iterators;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import squall.core.proto.Census;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.proto.Place;

/** Sweeps what begins with given prefixes, in every own place. It runs on the front's loop. */
record PrefixSweep(FrontParts parts, BiFunction<Place, String, CompletableFuture<Census>> how) {
  private static final int SWEEPS_AT_ONCE = 4;
  private static final int FEW_IN_FOLDER = 8;

  CompletableFuture<Boolean> run(List<String> prefixes) {
    Iterator<List<String>> groups =
        Iterators.partition(merged(prefixes).iterator(), SWEEPS_AT_ONCE);
    return Repeat.whileTrue(
        parts.loop(),
        () ->
            groups.hasNext()
                ? Calls.all(groups.next().stream().map(this::sweep).toList()).thenApply(_ -> true)
                : completedFuture(false));
  }

  private CompletableFuture<List<Census>> sweep(String prefix) {
    return parts.store().inOwnPlaces(place -> how.apply(place, prefix));
  }

  /** A cancel leaves litter of many neighbours, whose folder one request can list. */
  static Stream<String> merged(List<String> prefixes) {
    Map<String, List<String>> byFolder =
        prefixes.stream()
            .distinct()
            .collect(
                groupingBy(it -> it.substring(0, it.lastIndexOf('/') + 1), TreeMap::new, toList()));
    return byFolder.entrySet().stream()
        .flatMap(
            it ->
                it.getValue().size() > FEW_IN_FOLDER
                    ? Stream.of(it.getKey())
                    : it.getValue().stream());
  }
}
