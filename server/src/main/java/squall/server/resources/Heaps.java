package squall.server.resources;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import squall.api.Done;
import squall.core.proto.LaneRoom;
import squall.core.proto.Order;
import squall.replication.Cluster;
import squall.server.FrontParts;
import squall.server.board.MemoryBudget;
import squall.server.call.Calls;
import squall.server.fleet.Survey;
import squall.server.proto.Heap;

/**
 * Tells this server's memory budget what heap each server has, and the partitions that it leads
 * what room for lanes that leaves. The front's loop owns it.
 */
public final class Heaps {
  /** A service that answers with a line for each shortage of memory or disk in the cluster. */
  public static final String SHORTAGES = "memory-shortages";

  private static final int ROUND_MS = 2_000;

  private final FrontParts parts;
  private final Survey<Done, Heap> survey;

  /** A silent server's last answer stands, since all must fit in it when it returns. */
  private final Map<String, Heap> heaps = new HashMap<>();

  /** The partitions to which an order is on its way. */
  private final BitSet telling = new BitSet();

  public Heaps(FrontParts parts) {
    this.parts = parts;
    survey = new Survey<>(parts, "heap", Done.parser(), Heap.parser(), _ -> completedFuture(own()));
    parts.cluster().serve(SHORTAGES, parts.loop(), (_, answer) -> answer.accept(shortages()));
    parts.board().onHints(this::tellIfNew);
  }

  /** Asks every server, now and from now on. */
  public void start() {
    heaps.put(parts.cluster().self(), own());
    parts.memory().setHeaps(heaps);
    var _ = survey.ask(Done.getDefaultInstance()).thenAccept(results -> heard(results.answers()));
    if (parts.memory().laneRoom() != LaneRoom.LANE_ROOM_FOR_ALL) {
      // A queue whose lanes have drained may have room again though the shortage lasts.
      parts.cluster().heldHere().forEach(this::tell);
    }
    parts.loop().schedule(ROUND_MS, this::start);
  }

  private void heard(Map<String, Heap> answers) {
    heaps.putAll(answers);
    heaps.keySet().retainAll(parts.cluster().members().stream().map(Cluster.Member::name).toList());
    parts.memory().setHeaps(heaps);
  }

  /** If the order is lost, the next hints show that. */
  private void tellIfNew(int partition) {
    if (parts.memory().laneRoom() != parts.board().totals(partition).getLaneRoom()) {
      tell(partition);
    }
  }

  private void tell(int partition) {
    LaneRoom room = parts.memory().laneRoom();
    if (parts.cluster().leadsHere(partition) && !telling.get(partition)) {
      telling.set(partition);
      Calls.whenDone(
          parts.partitions().orderOnce(partition, Order.newBuilder().setLaneRoom(room).build()),
          _ -> telling.clear(partition),
          _ -> telling.clear(partition));
    }
  }

  private Heap own() {
    return Heap.newBuilder()
        .setBytes(parts.config().heapBytes())
        .addAllPartitions(parts.cluster().heldHere())
        .build();
  }

  private ByteString shortages() {
    return ByteString.copyFromUtf8(
        Stream.of(
                parts.board().diskShortage(),
                parts.memory().startedShortage(),
                parts.memory().lanesShortage(0, MemoryBudget.FOR_MANY_LANES))
            .filter(Objects::nonNull)
            .collect(Collectors.joining("\n")));
  }
}
