package squall.rig.traffic;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import squall.rig.history.Event;
import squall.rig.part.Actor;
import squall.rig.part.Loops;
import squall.rig.part.PartId;
import squall.rig.part.Script;
import squall.rig.scenario.Seeds;
import squall.rig.scenario.Traffic;

/**
 * One part's share of the readers and floods. Each has loops of its own, and so delays no other.
 */
public final class Senders implements Actor {
  /** The most loops that one part gives to one kind of traffic. */
  public static final int MAX_LOOPS = 4;

  private final PartId part;
  private final Script script;
  private final KnownJobs jobs;
  private final List<Loops> groups = new ArrayList<>();
  private final List<Sender> senders = new ArrayList<>();

  public Senders(PartId part, Script script, KnownJobs jobs) {
    this.part = part;
    this.script = script;
    this.jobs = jobs;
  }

  @Override
  public void start(Consumer<Event> history) {
    Dialer dialer = new Dialer(script.cluster());
    for (int index = 0; index < script.scenario().traffic().size(); index++) {
      Traffic traffic = script.scenario().traffic().get(index);
      int count = Math.clamp((long) Math.ceil(traffic.threads() / part.count()), 1, MAX_LOOPS);
      Loops loops = new Loops(count, script.clock(), history);
      groups.add(loops);
      loops.watch(part + " " + traffic.name(), () -> 0);
      for (EventLoop loop : loops.all()) {
        var random = Seeds.random(script.scenario().seed(), part + " sender " + senders.size());
        var share =
            new Share(script, index, count * part.count(), loop, dialer, jobs, random, history);
        Sender sender = loop.submit(() -> sender(share)).syncUninterruptibly().getNow();
        senders.add(sender);
        loop.execute(() -> sender.start(loops));
      }
    }
  }

  /** Whether no more jobs will be accepted from them. */
  public boolean areSettled() {
    return senders.stream().allMatch(Sender::isSettled);
  }

  @Override
  public void stop() throws InterruptedException {
    for (Loops loops : groups) {
      loops.halt();
    }
    for (Sender sender : senders) {
      sender.share.loop().submit(sender::stop).await();
    }
    for (Loops loops : groups) {
      loops.stop();
    }
  }

  private static Sender sender(Share share) {
    return switch (share.traffic().kind()) {
      case Traffic.Reads(var own) ->
          share.traffic().flood() ? new ReadFlood(share, own) : new Readers(share, own);
      case Traffic.Connections(var holdMs) -> new ConnectionFlood(share, holdMs);
      case Traffic.Pages(var bytesPerMs) -> new PageFlood(share, bytesPerMs);
      case Traffic.Submissions(var source) -> new SubmissionFlood(share, source);
    };
  }
}
