package squall.server.sharing;

import static squall.server.call.Refusal.Kind.INVALID;

import com.google.common.collect.Comparators;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.Action;
import squall.api.CountedThings;
import squall.api.Limits;
import squall.api.ListPoolsReply;
import squall.api.ListPoolsRequest;
import squall.api.ListQueuesReply;
import squall.api.ListQueuesRequest;
import squall.api.Pool;
import squall.api.Queue;
import squall.api.Selector;
import squall.api.SetPoolRequest;
import squall.api.SetQueueRequest;
import squall.api.Token;
import squall.core.model.PoolKeys;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Ruling;
import squall.core.proto.SetPolicy;
import squall.server.FrontParts;
import squall.server.board.Board;
import squall.server.board.QueueView;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.chores.OutboxRelay;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.IdempotencyKeys;
import squall.server.jobs.input.Rights;
import squall.server.jobs.input.Stamp;

/** Shows and changes how queues share the fleet, and the sizes of pools. */
public final class QueueSettings {
  private static final int MAX_WEIGHT = 1_000_000;
  static final int MAX_CAP = 100_000_000;
  private static final int MAX_POOLS_LISTED = 10_000;
  private static final int BEHIND_WAIT_MS = 1_000;

  private final FrontParts parts;
  private final OutboxRelay relay;

  public QueueSettings(FrontParts parts, OutboxRelay relay) {
    this.parts = parts;
    this.relay = relay;
  }

  public CompletableFuture<ListQueuesReply> list(ListQueuesRequest request) {
    QueuePage page = new QueuePage(request);
    return currentBoard()
        .thenApply(
            board ->
                page.pick(
                    request.getName().isEmpty()
                        ? board.queues().stream()
                        : Stream.ofNullable(board.queue(request.getName())),
                    QueueSettings::describe));
  }

  /** Checks the request, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<Queue>> set(SetQueueRequest request, Token token) {
    String name = request.getName();
    if (name.isEmpty() || request.getNameBytes().size() > Limits.NAME_BYTES) {
      throw INVALID.because("A queue's name has from 1 to " + Limits.NAME_BYTES + " bytes.");
    }
    Checks.noNul("the queue's name", name);
    if (request.hasWeight()) {
      checkWeight("queue", request.getWeight());
    }
    if (request.getMaxRunning() < 0 || request.getMaxRunning() > MAX_CAP) {
      throw INVALID.because("A queue's cap is at most " + MAX_CAP + ", or 0 for none.");
    }
    Rights.checkSteering(token, "change how queues share the fleet");
    String detail =
        (request.hasWeight() ? "weight " + request.getWeight() + " " : "")
            + (request.hasMaxRunning() ? "max-running " + request.getMaxRunning() : "");
    Action.Builder audit =
        Action.newBuilder()
            .setWhat("set queue")
            .setSelector(Selector.newBuilder().setQueue(name))
            .setDetail(detail.strip());
    Order.Builder order =
        Stamp.of("set queue " + name, request.getKey(), request)
            .order()
            .setSetPolicy(SetPolicy.newBuilder().setSettings(request.toBuilder().clearKey()));
    return () ->
        announceSettings(parts.board().queue(name), order.setAudit(audit), token)
            .thenCompose(_ -> currentBoard())
            .thenApply(
                board -> {
                  QueueView queue = board.queue(name);
                  return queue == null
                      ? Queue.newBuilder().setName(name).setWeight(1).build()
                      : describe(queue);
                });
  }

  public CompletableFuture<ListPoolsReply> listPools(ListPoolsRequest request) {
    return currentBoard()
        .thenApply(
            board -> {
              ListPoolsReply.Builder reply = ListPoolsReply.newBuilder();
              Stream<QueueView> pools =
                  request.getName().isEmpty()
                      ? board.pools().stream()
                      : Stream.ofNullable(board.pool(request.getName()));
              pools
                  .collect(
                      Comparators.least(MAX_POOLS_LISTED, Comparator.comparing(QueueView::name)))
                  .forEach(pool -> reply.addPools(describePool(pool)));
              return reply.build();
            });
  }

  /** Checks the request, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<Pool>> setPool(SetPoolRequest request, Token token) {
    String name = request.getName();
    Checks.passes(() -> CountedThings.checkPool(name));
    if (!request.hasSize()) {
      throw INVALID.because("Give the pool's `size`.");
    }
    Checks.inRange("size", request.getSize(), MAX_CAP);
    Rights.checkSteering(token, "change a pool");
    SetQueueRequest.Builder cap =
        SetQueueRequest.newBuilder().setName(PoolKeys.of(name)).setMaxRunning(request.getSize());
    Order.Builder order =
        Stamp.of("set pool " + name, request.getKey(), request)
            .order()
            .setSetPolicy(SetPolicy.newBuilder().setSettings(cap))
            .setAudit(
                Action.newBuilder()
                    .setWhat("set pool")
                    .setDetail(name + " size " + request.getSize()));
    return () ->
        announceSettings(parts.board().pool(name), order, token)
            .thenCompose(_ -> currentBoard())
            .thenApply(
                board -> {
                  QueueView pool = board.pool(name);
                  return pool == null
                      ? Pool.newBuilder().setName(name).build()
                      : describePool(pool);
                });
  }

  static void checkWeight(String owner, int weight) {
    if (weight < 1 || weight > MAX_WEIGHT) {
      throw INVALID.because("A " + owner + "'s weight is from 1 to " + MAX_WEIGHT + ".");
    }
  }

  public CompletableFuture<?> brake(boolean on, Token token, Stamp stamp) {
    Action.Builder audit = Action.newBuilder().setWhat("brake").setDetail(on ? "on" : "off");
    return announce(stamp.order().setSetBraked(on).setAudit(audit), token);
  }

  /** A pool, or a queue with settings, takes memory in every partition, even with no jobs. */
  private CompletableFuture<?> announceSettings(
      @Nullable QueueView known, Order.Builder order, Token token) {
    SetQueueRequest settings = order.getSetPolicy().getSettings();
    if (settings.getWeight() > 1 || settings.getMaxRunning() > 0) {
      parts.memory().checkRoomForSettings(known);
    }
    return announce(order, token);
  }

  CompletableFuture<?> announce(Order.Builder order, Token token) {
    Order signed = order.setBy(token.getName()).build();
    CompletableFuture<OrderReply> sent =
        signed.getKey().isEmpty()
            ? parts.partitions().orderOnce(Board.POLICY_HOME, signed)
            : parts.partitions().order(Board.POLICY_HOME, signed);
    return sent.thenCompose(
        reply -> {
          if (reply.getRuling() == Ruling.RULING_KEY_CONFLICT) {
            throw IdempotencyKeys.conflict();
          }
          if (reply.getRuling() == Ruling.RULING_SETTINGS_BEHIND) {
            throw Refusal.overloaded(
                "Many earlier settings of queues and pools have yet to reach every partition.",
                BEHIND_WAIT_MS,
                parts.loop().random());
          }
          Teams.check(reply.getRuling());
          return Calls.afterSaving(relay.delivered(Board.POLICY_HOME, reply.getNotice()));
        });
  }

  CompletableFuture<Board> currentBoard() {
    return parts
        .hints()
        .refresh()
        .thenApply(
            complete -> {
              if (!complete) {
                throw Refusal.Kind.UNAVAILABLE.because("A partition did not answer. Try again.");
              }
              return parts.board();
            });
  }

  private static Queue describe(QueueView queue) {
    return Queue.newBuilder()
        .setName(queue.name())
        .setWeight(queue.weight())
        .setMaxRunning(queue.policy().getMaxRunning())
        .setHeld(queue.policy().getHeld())
        .setQueued(queue.unfinished() - queue.running())
        .setRunning(queue.running())
        .setRunningSlots(queue.runningSlots())
        .build();
  }

  private static Pool describePool(QueueView pool) {
    return Pool.newBuilder()
        .setName(PoolKeys.name(pool.name()))
        .setSize(pool.policy().getMaxRunning())
        .setRunning(pool.running())
        .setWaiting(pool.startable())
        .build();
  }
}
