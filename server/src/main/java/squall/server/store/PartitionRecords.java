package squall.server.store;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import squall.core.proto.Names;
import squall.core.proto.ObjectsOrder;
import squall.core.proto.ObjectsQuery;
import squall.core.proto.ObjectsReply;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.Ruling;
import squall.server.call.Calls;
import squall.server.route.Partitions;

/** Reaches what the partitions know of objects. It runs on the front's loop. */
public record PartitionRecords(Partitions partitions) {
  public int count() {
    return partitions.count();
  }

  public CompletableFuture<ObjectsReply> ask(int partition, ObjectsQuery.Builder query) {
    return partitions
        .query(partition, Query.newBuilder().setObjects(query).build())
        .thenApply(QueryReply::getObjects);
  }

  public CompletableFuture<Ruling> order(int partition, ObjectsOrder.Builder order, String by) {
    return partitions
        .order(partition, Order.newBuilder().setObjects(order).setBy(by).build())
        .thenApply(OrderReply::getRuling);
  }

  /** After this, the server's position covers all that had been saved before. */
  public CompletableFuture<?> hearFromAll() {
    ObjectsQuery.Builder nothing = ObjectsQuery.newBuilder().setOpen(Names.getDefaultInstance());
    return Calls.all(IntStream.range(0, count()).mapToObj(it -> ask(it, nothing)).toList());
  }

  /** The partition that knows whether an upload has lapsed. */
  public int homeOf(String upload) {
    return Integer.parseInt(upload, 0, 4, 16) % count();
  }

  /** Those of some names for which their own partitions say yes. */
  public CompletableFuture<Set<String>> select(
      List<String> names,
      Function<String, Integer> partition,
      BiFunction<ObjectsQuery.Builder, Names, ObjectsQuery.Builder> question) {
    return select(
        names.stream().distinct().collect(groupingBy(partition, TreeMap::new, Collectors.toList())),
        question);
  }

  /** Those of some sources that an input in any partition comes from. */
  public CompletableFuture<Set<String>> used(List<String> sources) {
    Map<Integer, List<String>> asked = new TreeMap<>();
    List<String> distinct = sources.stream().distinct().toList();
    IntStream.range(0, sources.isEmpty() ? 0 : count()).forEach(each -> asked.put(each, distinct));
    return select(asked, ObjectsQuery.Builder::setUsed);
  }

  private CompletableFuture<Set<String>> select(
      Map<Integer, List<String>> asked,
      BiFunction<ObjectsQuery.Builder, Names, ObjectsQuery.Builder> question) {
    Set<String> found = new TreeSet<>();
    return Calls.all(
            asked.entrySet().stream()
                .map(
                    each -> {
                      List<String> names = each.getValue();
                      Names list = Names.newBuilder().addAllNames(names).build();
                      return ask(each.getKey(), question.apply(ObjectsQuery.newBuilder(), list))
                          .thenApply(
                              reply ->
                                  found.addAll(
                                      IntStream.range(0, names.size())
                                          .filter(reply::getYes)
                                          .mapToObj(names::get)
                                          .toList()));
                    })
                .toList())
        .thenApply(_ -> found);
  }
}
