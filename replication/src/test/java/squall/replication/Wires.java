package squall.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import squall.platform.Network.Traffic;
import squall.platform.sim.SimNetwork;
import squall.platform.sim.World;
import squall.replication.SimCluster.Box;
import squall.replication.log.StoredEntry;
import squall.replication.wire.Envelope;
import squall.replication.wire.Frame;
import squall.replication.wire.Membership;

/** Lets a test see partition 0's messages one by one, hold some back, and deliver them late. */
final class Wires {
  /** One message. */
  record Sent(String from, String to, Envelope message) {
    boolean from(Box box) {
      return from.equals(box.name);
    }

    boolean to(Box box) {
      return to.equals(box.name);
    }

    boolean isRaft() {
      return message.hasAppend()
          || message.hasAck()
          || message.hasReject()
          || message.hasBallot()
          || message.hasVote();
    }

    boolean changesMembers(Predicate<Membership> how) {
      return message.getAppend().getEntriesList().stream()
          .map(
              sent ->
                  new StoredEntry(1, sent.getTerm(), sent.getKind(), sent.getBody()).membership())
          .anyMatch(membership -> membership != null && how.test(membership));
    }

    boolean isRealBallot() {
      return message.hasBallot() && !message.getBallot().getPre();
    }
  }

  final List<Sent> seen = new ArrayList<>();
  private final World world;
  private Predicate<Sent> blocked = _ -> false;
  private boolean pulsesBlocked;

  Wires(World world) {
    this.world = world;
    world.network().setFilter(this::pass);
  }

  void block(Predicate<Sent> which) {
    blocked = which;
  }

  void blockPulses() {
    pulsesBlocked = true;
  }

  void open() {
    blocked = _ -> false;
    pulsesBlocked = false;
  }

  /** Runs until such a message is sent, blocked or not. */
  Sent await(Predicate<Sent> which) {
    seen.clear();
    world.runUntil(() -> seen.stream().anyMatch(which), 20_000);
    return seen.stream().filter(which).findFirst().orElseThrow();
  }

  void deliver(Sent sent) {
    Frame frame = Frame.newBuilder().setFrom(sent.from()).addEnvelopes(sent.message()).build();
    world
        .network()
        .deliver(
            new SimNetwork.Envelope(sent.from(), sent.to(), Traffic.CONTROL, frame.toByteString()));
  }

  private boolean pass(SimNetwork.Envelope packet) {
    Frame frame;
    try {
      frame = Frame.parseFrom(packet.message());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
    List<Sent> all =
        frame.getEnvelopesList().stream()
            .map(e -> new Sent(packet.from(), packet.to(), e))
            .toList();
    Predicate<Sent> ofPartitionZero = sent -> sent.message().getGroup() == 0;
    all.stream().filter(ofPartitionZero).forEach(seen::add);
    List<Sent> passing = all.stream().filter(ofPartitionZero.and(blocked).negate()).toList();
    if (passing.size() < all.size()) {
      world.after(1, () -> passing.forEach(this::deliver));
      return false;
    }
    return !(pulsesBlocked && frame.hasPulse());
  }
}
