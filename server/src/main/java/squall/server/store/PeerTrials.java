package squall.server.store;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import squall.core.model.Codecs;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.Cluster;
import squall.server.call.Calls;
import squall.server.proto.Place;

/** Has every server try a store, since each has its own mounts and keys. For the front's loop. */
public record PeerTrials(Loop loop, Cluster cluster, ObjectStore store) {
  private static final String SERVICE = "try-store";

  public void serve() {
    cluster.serve(SERVICE, loop, this::tryForPeer);
  }

  /** The problem of each server that answers in time, or "" if it has none. */
  public CompletableFuture<SortedMap<String, String>> tryAtAll(Place place, int patienceMs) {
    SortedMap<String, String> problems = new TreeMap<>();
    return Calls.all(
            cluster.members().stream()
                .filter(Cluster.Member::reachable)
                .map(Cluster.Member::name)
                .map(
                    server ->
                        Calls.<Answer>ask(
                                done ->
                                    cluster.call(
                                        server,
                                        SERVICE,
                                        place.toByteString(),
                                        patienceMs,
                                        loop,
                                        done))
                            .thenApply(
                                answer -> {
                                  if (answer instanceof Answer.Value(var problem)) {
                                    problems.put(server, problem.toStringUtf8());
                                  }
                                  return answer;
                                }))
                .toList())
        .thenApply(_ -> problems);
  }

  /** Empty if none has one. */
  public static String firstProblem(Map<String, String> byServer) {
    return byServer.entrySet().stream()
        .filter(it -> !it.getValue().isEmpty())
        .map(it -> "At server %s: %s".formatted(it.getKey(), it.getValue()))
        .findFirst()
        .orElse("");
  }

  private void tryForPeer(ByteString request, Consumer<ByteString> answer) {
    Place place = Codecs.parse(Place.parser(), request);
    boolean isSet = store.last().filter(place::equals).isPresent();
    BucketLink link = isSet ? store.link(place) : store.newLink(place.getLocation());
    Calls.whenDone(
        StoreHealth.probe(link, place, store.isOwn(place))
            .whenComplete(
                (_, _) -> {
                  if (!isSet) {
                    link.close();
                  }
                }),
        _ -> answer.accept(ByteString.EMPTY),
        failure -> answer.accept(ByteString.copyFromUtf8(String.valueOf(failure.getMessage()))));
  }
}
