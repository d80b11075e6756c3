package squall.core.mix;

import static squall.core.mix.Feature.APART;
import static squall.core.mix.Feature.CHORES;
import static squall.core.mix.Feature.EARLIER;
import static squall.core.mix.Feature.LANE_ROOM;
import static squall.core.mix.Feature.LOSS;
import static squall.core.mix.Feature.ODD_NUMBERS;
import static squall.core.mix.Feature.POLICIES;
import static squall.core.mix.Feature.POOLS;
import static squall.core.mix.Feature.RESTORE;
import static squall.core.mix.Feature.ROLL_CALLS;
import static squall.core.mix.Feature.TEAMS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import squall.api.Action;
import squall.core.TestPartition;
import squall.core.mix.Mix.Known;
import squall.core.model.BatchIds;
import squall.core.model.PoolKeys;
import squall.core.model.TeamKeys;
import squall.core.proto.Chores;
import squall.core.proto.ChoresQuery;
import squall.core.proto.Commands;
import squall.core.proto.EarlierRead;
import squall.core.proto.Inquire;
import squall.core.proto.LendPermits;
import squall.core.proto.ObjectsOrder;
import squall.core.proto.ObjectsQuery;
import squall.core.proto.Order;
import squall.core.proto.Query;
import squall.core.proto.RollCall;
import squall.core.proto.SetPolicy;
import squall.core.proto.WebhookEvent;
import squall.core.proto.WebhookStep;
import squall.core.proto.WebhookSteps;

/** What servers and their operators do: settings, chores, parcels, elections and losses. */
final class Servers {

  private final Mix mix;
  private final Dice dice;
  private final Map<Integer, Runnable> copies = new HashMap<>();
  private long term;
  private int restores;

  Servers(Mix mix) {
    this.mix = mix;
    dice = mix.dice;
  }

  void other(int at) {
    Known batch = mix.known.isEmpty() ? null : dice.recent(mix.known, 5);
    int kind = dice.below(12);
    if (kind == 0 && dice.has(POLICIES)) {
      if (dice.oneIn(2)) {
        mix.order(0, Order.newBuilder().setSetBraked(dice.oneIn(3)));
      }
      mix.policy(mix.queue(), -1, SetPolicy.newBuilder().setHeld(dice.oneIn(2)));
    } else if (kind == 1 && dice.has(POLICIES)) {
      mix.policy(mix.queue(), dice.below(6), SetPolicy.newBuilder());
    } else if (kind == 2 && dice.has(TEAMS)) {
      mix.policy(
          TeamKeys.of(dice.of("x", "y")),
          dice.of(-1, 0, 3, 9),
          SetPolicy.newBuilder().setQueuePrefix(dice.of("t/", "t/a", "u", "")));
    } else if (kind == 3 && dice.has(POOLS)) {
      mix.policy(PoolKeys.of("pool"), dice.below(6), SetPolicy.newBuilder());
    } else if (kind == 4) {
      String name = dice.of(mix.queue(), PoolKeys.of("pool"), TeamKeys.of("x"));
      mix.order(
          at,
          Order.newBuilder()
              .setLend(
                  LendPermits.newBuilder()
                      .setQueue(name)
                      .setTo(dice.below(mix.partitions))
                      .setCount(2)));
    } else if (kind == 5 && dice.has(LANE_ROOM)) {
      mix.order(at, Order.newBuilder().setLaneRoomValue(dice.below(3)));
    } else if (kind == 6 && dice.has(EARLIER) && batch != null) {
      mix.order(
          at,
          Order.newBuilder()
              .setEarlierRead(
                  EarlierRead.newBuilder()
                      .setBatch(batch.id())
                      .setStore("s" + dice.below(3))
                      .setCheckpoint(dice.oneIn(2))));
    } else if (kind == 7 && dice.has(APART) && batch != null && BatchIds.isSweep(batch.id())) {
      mix.order(
          at,
          Order.newBuilder()
              .setInquire(Inquire.newBuilder().setBatch(batch.id()).setKeepApart(true)));
    } else if (kind == 8 && dice.has(ROLL_CALLS) && dice.oneIn(2)) {
      RollCall.Builder call = RollCall.newBuilder().setSeed(dice.anyLong() | 1).setTerm(++term);
      List.of("a", "b", "c")
          .forEach(name -> call.putVoters(name, dice.oneIn(3) ? dice.anyLong() : 7));
      mix.apply(at, Commands.newBuilder().setRollCall(call));
    } else if (kind >= 8 && kind <= 10 && dice.has(LOSS) && !dice.oneIn(3)) {
      Runnable back = copies.remove(at);
      if (back == null) {
        mix.note(() -> "p" + at + " is copied");
        copies.put(at, mix.shard(at).copy());
        return;
      }
      mix.note(() -> "p" + at + " goes back to its copy");
      back.run();
      mix.oldDeliveries.clear();
      RollCall.Builder call = RollCall.newBuilder().setSeed(dice.anyLong() | 1).setTerm(++term);
      call.setLossTerm(term);
      mix.apply(
          at,
          Commands.newBuilder().setRollCall(call.setOnTrust(true).putVoters("a", dice.anyLong())));
    } else if (kind == 9 && dice.has(RESTORE) && !dice.has(LOSS) && dice.oneIn(2)) {
      mix.note(() -> "restore");
      restores++;
      mix.shards.forEach(TestPartition::restore);
      for (int q = 0; q < mix.partitions; q++) {
        mix.apply(
            q,
            Commands.newBuilder()
                .setRollCall(
                    RollCall.newBuilder()
                        .setSeed(dice.anyLong() | 1)
                        .setTerm(++term)
                        .putVoters("new" + restores, 9)));
      }
    } else if (kind == 10 && !mix.keyed.isEmpty()) {
      dice.any(mix.keyed).run();
    } else if (kind == 11 && dice.has(ODD_NUMBERS)) {
      long ms = dice.of(-500_000L, 100_000_000L, 3_000_000_000L);
      mix.note(() -> "p" + at + " wall clock steps by " + ms);
      mix.shard(at).stepWallClock(ms < 0 && term++ > 0 ? 1 : ms);
    }
  }

  /** What leaders do by themselves. */
  void chores(int at) {
    switch (dice.has(CHORES) ? dice.below(4) : -1) {
      case 0 -> {
        WebhookSteps.Builder steps = WebhookSteps.newBuilder();
        for (WebhookEvent event :
            mix.query(at, Query.newBuilder().setWebhookEvents("hook")).getWebhookEventsList()) {
          WebhookStep.Builder step = steps.addStepsBuilder().setBefore(event);
          if (dice.oneIn(2)) {
            step.setAfter(event.toBuilder().setProblem("refused").setDueMs(event.getDueMs() + 1));
          }
        }
        mix.order(at, Order.newBuilder().setWebhookSteps(steps));
      }
      case 1 -> {
        ObjectsQuery.Builder due =
            ObjectsQuery.newBuilder().setChores(ChoresQuery.getDefaultInstance());
        Chores chores = mix.query(at, Query.newBuilder().setObjects(due)).getObjects().getChores();
        mix.order(at, Order.newBuilder().setObjects(ObjectsOrder.newBuilder().setDone(chores)));
      }
      case 2 ->
          mix.order(
              at,
              Order.newBuilder()
                  .setRerunChecked(mix.known.isEmpty() ? 0 : dice.recent(mix.known, 3).id()));
      case 3 ->
          mix.actions =
              mix.order(0, Order.newBuilder().setAudit(Action.newBuilder().setWhat("hold")))
                  .getActions();
      default -> {}
    }
  }

  void deliver(int at) {
    if (dice.oneIn(4) && !mix.oldDeliveries.isEmpty()) {
      mix.note(() -> "an old parcel again");
      dice.any(mix.oldDeliveries).run();
    } else {
      mix.deliverAll(at);
    }
  }
}
