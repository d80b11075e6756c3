package squall.rig.load;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.client.Channels;
import squall.rig.history.Event;
import squall.rig.history.Mark;
import squall.rig.part.Actor;
import squall.rig.part.Loops;
import squall.rig.part.PartId;
import squall.rig.part.Records;
import squall.rig.part.Script;
import squall.rig.scenario.Seeds;
import squall.rig.scenario.Source;
import squall.rig.traffic.KnownJobs;
import squall.rig.traffic.Senders;

/**
 * One part's share of the submitters, readers, followers and floods. One loop owns all its
 * submitters.
 */
public final class Clients implements Actor {
  private static final int NETWORK_THREADS = 2;
  private static final long CHECK_DONE_EVERY_MS = 100;

  private final PartId part;
  private final Script script;
  private final List<Submitter> submitters = new ArrayList<>();
  private final KnownJobs known;
  private final Senders senders;
  private final Followers followers;
  private @Nullable Desk desk;

  public Clients(PartId part, Script script) {
    this.part = part;
    this.script = script;
    int all = submitting().stream().mapToInt(Source::submitters).sum();
    int owned = (int) IntStream.range(0, all).filter(part::owns).count();
    known = new KnownJobs(owned, Seeds.random(script.scenario().seed(), "readers " + part));
    senders = new Senders(part, script, known);
    followers = new Followers(part, script);
  }

  @Override
  public void start(Consumer<Event> history) {
    Loops loops = new Loops(1, script.clock(), history);
    EventLoop loop = loops.all().getFirst();
    Channels channels = new Channels(script.cluster(), NETWORK_THREADS, SslProvider.OPENSSL);
    Desk opened = new Desk(script, channels, loops, loop, history);
    desk = opened;
    loops.watch(part.toString(), () -> 0);
    senders.start(history);
    followers.start(history);
    opened.execute(() -> begin(opened));
  }

  private void begin(Desk desk) {
    int number = 0;
    for (Source source : submitting()) {
      for (int place = 0; place < source.submitters(); place++, number++) {
        if (part.owns(number)) {
          submitters.add(new Submitter(desk, source, place, number, submitters.size(), known));
        }
      }
    }
    submitters.forEach(Submitter::start);
    checkDone(desk, script.scenario().durationMs());
  }

  private List<Source> submitting() {
    return script.scenario().sources().stream().filter(source -> !source.floodsCalls()).toList();
  }

  private void checkDone(Desk desk, long atMs) {
    desk.at(
        atMs,
        () -> {
          if (submitters.stream().allMatch(Submitter::isDone) && senders.areSettled()) {
            desk.record(Records.at(script.clock()).setMark(Mark.MARK_SOURCES_DONE));
          } else {
            checkDone(desk, atMs + CHECK_DONE_EVERY_MS);
          }
        });
  }

  @Override
  public void stop() throws InterruptedException {
    senders.stop();
    followers.stop();
    if (desk != null) {
      desk.close(() -> submitters.forEach(Submitter::giveUpAll));
    }
  }
}
